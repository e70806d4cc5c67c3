const COLORS = { advised: "#1f5fbf", control: "#e0892b", baseline: "#d5dae1", fault: "#6b5b8c", harm: "#c0352b" };
const PANEL_GAP = 0.04;

function buildLines(arms, column, unit, options = {}) {
  const { suffix = "", dash = "solid", shape = "linear" } = options;
  return ["control", "advised"]
    .filter((arm) => arm in arms)
    .map((arm) => ({
      x: arms[arm].time_s,
      y: arms[arm][column]?.map((value, index) => (arms[arm][`${column}_is_open`]?.[index] ? null : value)),
      name: arm + suffix,
      legendgroup: arm,
      mode: "lines",
      // The control is wider, so that it stays visible where the two runs coincide.
      line: { color: COLORS[arm], width: arm === "control" ? 2.6 : 1.4, dash, shape },
      hovertemplate: `%{y:,}${unit}`,
    }));
}

// A bound falls toward the run's end, so a line would look like a recovery. A bar covers the possible values.
function buildLowerBounds(arms, stepS, topMs) {
  return Object.entries(arms).flatMap(([name, arm]) => {
    const indexes = [...arm.time_s.keys()].filter((index) => arm.latency_p99_ms_is_open[index]);
    const boundsMs = indexes.map((index) => arm.latency_p99_ms[index]);
    const trace = {
      type: "bar",
      x: indexes.map((index) => arm.time_s[index]),
      width: stepS,
      base: boundsMs,
      y: boundsMs.map((boundMs) => topMs - boundMs),
      name: `${name}, never acknowledged: lower bound`,
      showlegend: true,
      marker: { color: COLORS[name], opacity: 0.25, line: { width: 0 } },
      hovertemplate: "at least %{base:,} ms",
    };
    return indexes.length ? [trace] : [];
  });
}

function buildEventPanel(faults, harmWindowsS) {
  const events = [
    ...faults.map((fault) => ({
      ...fault, color: COLORS.fault, text: `${fault.node_count} node${fault.node_count === 1 ? "" : "s"}`,
    })),
    ...harmWindowsS.map(([start_s, end_s]) => ({ kind: "harm", start_s, end_s, color: COLORS.harm, text: "" })),
  ];
  const kinds = [...new Set(events.map((event) => event.kind))];
  const trace = {
    type: "bar",
    orientation: "h",
    base: events.map((event) => event.start_s),
    x: events.map((event) => event.end_s - event.start_s),
    y: events.map((event) => event.kind),
    // The labels of a repeated fault would overlap.
    text: events.map(({ kind, text }, index) => (kind === events[index - 1]?.kind && text === events[index - 1].text ? "" : text)),
    customdata: events.map((event) => event.node_count ?? null),
    textangle: 0,
    constraintext: "none",
    textfont: { size: 10 },
    marker: { color: events.map((event) => event.color) },
    hoverinfo: "skip",
  };
  const axis = { autorange: "reversed", showgrid: false, dtick: 1 };
  return { title: "Faults and harm", weight: 0.13 * kinds.length, traces: [trace], axis };
}

function buildParameterPanel(title, arms, column, unit) {
  const weight = column in arms.advised ? 0.7 : 0;
  return { title, weight, axis: { tickformat: "," }, traces: buildLines(arms, column, unit, { shape: "hvh" }) };
}

function buildPanels({ arms, modes, faults, harm_windows_s, step_s }) {
  const offered = {
    x: arms.advised.time_s,
    y: arms.advised.offered_count,
    name: "offered",
    legendgroup: "offered",
    mode: "lines",
    line: { color: "#5d6877", width: 1, dash: "dash" },
    hovertemplate: "%{y:,}/s",
  };
  const peakLatencyMs = Math.max(...Object.values(arms).flatMap((arm) => arm.latency_p99_ms));
  const medianLatenciesMs = Object.values(arms).flatMap((arm) => arm.latency_p50_ms);
  // A logarithmic axis that spans less than a decade may have no tick.
  const latencyAxis =
    peakLatencyMs < 10 * Math.min(...medianLatenciesMs.filter(Boolean))
      ? { rangemode: "tozero" }
      : { type: "log", dtick: peakLatencyMs > 50_000 ? 1 : "D2" };
  const heatMap = {
    type: "heatmap",
    x0: modes.step_s / 2,
    dx: modes.step_s,
    y: modes.node_edges.map((node) => node - 0.5),
    z: modes.percents,
    text: modes.percents.map((percents, index) => {
      const [first, last] = [modes.node_edges[index], modes.node_edges[index + 1] - 1];
      return percents.map(() => (first === last ? `node ${first}` : `nodes ${first}-${last}`));
    }),
    zmin: 0,
    zmax: 100,
    colorscale: [[0, COLORS.baseline], [1, COLORS.advised]],
    showscale: false,
    hoverongaps: false,
    hovertemplate: "%{text}: %{z}% advised<extra></extra>",
  };
  return [
    buildEventPanel(faults, harm_windows_s),
    {
      title: "Throughput (commands/s)",
      weight: 1,
      traces: [offered, ...buildLines(arms, "acknowledged_count", "/s")],
    },
    {
      title: "Latency by send time (ms): median solid, p99 dotted",
      weight: 1.1,
      axis: { ...latencyAxis, tickformat: "," },
      traces: [
        ...buildLines(arms, "latency_p99_ms", " ms", { suffix: " p99", dash: "dot" }),
        ...buildLines(arms, "latency_p50_ms", " ms", { suffix: " median" }),
        ...buildLowerBounds(arms, step_s, 2 * peakLatencyMs),
      ],
    },
    {
      title: "View changes, cumulative",
      weight: 0.6,
      traces: buildLines(arms, "view_change_count", "", { shape: "hv" }),
    },
    buildParameterPanel("Timeout in force (ms), mean of the nodes", arms, "timeout_ms", " ms"),
    buildParameterPanel("Batch limit in force (commands), mean of the nodes", arms, "batch_limit", ""),
    {
      title: "Nodes in advised mode (%)",
      weight: 0.6,
      axis: { range: [-4, 104] },
      traces: buildLines({ advised: arms.advised }, "advised_mode_percent", "%"),
    },
    {
      title: "Mode by node: advised blue, baseline gray, no evaluation or Byzantine blank",
      weight: 1,
      axis: { showgrid: false, zeroline: false, nticks: 5 },
      traces: [heatMap],
    },
  ].filter((panel) => panel.weight > 0);
}

function buildFigure(charts, panels, rangeS = [0, charts.end_s]) {
  const totalWeight = panels.reduce((sum, panel) => sum + panel.weight, 0);
  const layout = {
    font: { family: getComputedStyle(document.body).fontFamily, size: 11, color: "#5d6877" },
    margin: { l: 60, r: 16, t: 48, b: 40 },
    hovermode: "x unified",
    barmode: "overlay",
    legend: { orientation: "h", x: 1, xanchor: "right", y: 1, yanchor: "bottom", font: { size: 13 } },
    annotations: [],
    shapes: charts.faults.map((fault) => ({
      type: "rect", x0: fault.start_s, x1: fault.end_s, yref: "paper", y0: 0, y1: 1,
      fillcolor: COLORS.fault, opacity: 0.08, layer: "below", line: { width: 0 },
    })),
  };
  const legendPanel = panels.find((panel) => panel.traces[0].mode === "lines");
  let top = 1;
  const traces = panels.flatMap((panel, index) => {
    const axisSuffix = index ? index + 1 : "";
    const height = ((1 - PANEL_GAP * (panels.length - 1)) * panel.weight) / totalWeight;
    const domain = [Math.max(top - height, 0), top];
    const [xaxis, yaxis] = [`x${axisSuffix}`, `y${axisSuffix}`];
    layout[`xaxis${axisSuffix}`] = {
      anchor: yaxis, range: [...rangeS], ticksuffix: " s", zeroline: false, ...(index ? { matches: "x" } : {}),
    };
    layout[`yaxis${axisSuffix}`] = {
      anchor: xaxis, domain, rangemode: "tozero", fixedrange: true, automargin: true, ...panel.axis,
    };
    layout.annotations.push({
      text: panel.title, xref: "paper", x: 0, xanchor: "left", yref: "paper", y: top, yanchor: "bottom",
      showarrow: false, font: { size: 13, color: "#1b2430", weight: 600 },
    });
    top -= height + PANEL_GAP;
    return panel.traces.map((trace) => ({ showlegend: panel === legendPanel, xaxis, yaxis, ...trace }));
  });
  return { data: traces, layout };
}

async function drawTimeline(element, noteElement, charts) {
  if (charts === null) {
    element.hidden = true;
    noteElement.textContent =
      "There are no charts, because timeseries.parquet, modes.parquet or advised/manifest.json is missing or damaged.";
    return;
  }
  if (charts.step_s > 1) {
    noteElement.append(` A point covers ${charts.step_s} s, and shows the latency of its worst second.`);
  }
  const modeBarButtons = [["zoom2d", "pan2d", "resetScale2d"]];
  const config = { responsive: true, displaylogo: false, modeBarButtons };
  await Plotly.newPlot(element, { ...buildFigure(charts, buildPanels(charts)), config });
  initializeExport(element, charts);
}
