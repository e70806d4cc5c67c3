// A command advisor for Node.js: one JSON observation per input line, one answer per output line.
const readline = require("node:readline");

const context = JSON.parse(process.env.GACT_ADVISOR_CONTEXT);
const headroom = context.options.headroom ?? 1.5;

console.log(JSON.stringify({ ready: true }));

readline.createInterface({ input: process.stdin }).on("line", (line) => {
  const observation = JSON.parse(line);
  const timeoutMs = Math.round(observation.min_timeout_ms * headroom);
  const hint = {
    timeout_ms: Math.min(timeoutMs, observation.baseline_timeout_ms),
    leader_order: observation.live_nodes.slice(0, 32),
  };
  console.log(JSON.stringify({ call_id: observation.call_id, hints: [hint] }));
});
