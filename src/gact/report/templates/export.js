const CSV_HEADER = ["chart", "series", "start_s", "end_s", "value"];

function listTraceRows(trace, stepS) {
  if (trace.orientation === "h") {
    return trace.y.map((kind, index) => [kind, trace.base[index], trace.base[index] + trace.x[index], trace.customdata[index]]);
  }
  if (trace.type === "heatmap") {
    return trace.z.flatMap((percents, rowIndex) =>
      percents.map((percent, index) => [trace.text[rowIndex][index], index * trace.dx, (index + 1) * trace.dx, percent]),
    );
  }
  return trace.x.map((timeS, index) => [trace.name, timeS - stepS / 2, timeS + stepS / 2, (trace.base ?? trace.y)[index]]);
}

// A legend entry toggles its whole group, or else the traces with its name.
function removeHiddenTraces(element, panels) {
  const getKey = (trace) => trace.legendgroup ?? trace.name;
  const hiddenKeys = new Set(element.data.filter((trace) => trace.visible === "legendonly").map(getKey));
  const isShown = (trace) => !hiddenKeys.has(getKey(trace));
  return panels.map((panel) => ({ ...panel, traces: panel.traces.filter(isShown) })).filter(({ traces }) => traces.length);
}

function formatCsv(element, charts, panels) {
  const [startS, endS] = element.layout.xaxis.range;
  const rows = panels
    .flatMap((panel) =>
      panel.traces.flatMap((trace) => listTraceRows(trace, charts.step_s).map((row) => [panel.title, ...row])),
    )
    .filter(([, , firstS, lastS]) => firstS <= endS && lastS > startS);
  // No cell has a quotation mark, because the charts have no text from users or advisors.
  const formatCell = (cell) => (typeof cell === "string" ? `"${cell}"` : (cell ?? ""));
  return [CSV_HEADER, ...rows].map((row) => `${row.map(formatCell).join(",")}\n`).join("");
}

// Plotly draws a heat map as a bitmap. A bar covers consecutive equal cells of one row instead.
function convertHeatMap({ z, y, dx }) {
  const getChannel = (color, index) => parseInt(color.slice(1 + 2 * index, 3 + 2 * index), 16);
  const mixChannel = (percent, index) =>
    Math.round((percent * getChannel(COLORS.advised, index) + (100 - percent) * getChannel(COLORS.baseline, index)) / 100);
  const formatColor = ({ percent }) => `rgb(${[0, 1, 2].map((index) => mixChannel(percent, index))})`;
  const cells = z.flatMap((percents, rowIndex) => {
    const starts = [...percents.keys()].filter((index) => percents[index] !== percents[index - 1]);
    return starts
      .map((start, index) => ({ rowIndex, start, end: starts[index + 1] ?? percents.length, percent: percents[start] }))
      .filter(({ percent }) => percent !== null);
  });
  return {
    type: "bar",
    orientation: "h",
    base: cells.map(({ start }) => start * dx),
    x: cells.map(({ start, end }) => (end - start) * dx),
    y: cells.map(({ rowIndex }) => (y[rowIndex] + y[rowIndex + 1]) / 2),
    width: cells.map(({ rowIndex }) => y[rowIndex + 1] - y[rowIndex]),
    marker: { color: cells.map(formatColor), line: { width: 0 } },
    showlegend: false,
  };
}

async function buildSvg(element, charts, panels) {
  const convertTrace = (trace) => (trace.type === "heatmap" ? convertHeatMap(trace) : trace);
  const vectorPanels = panels.map((panel) => ({ ...panel, traces: panel.traces.map(convertTrace) }));
  const figure = buildFigure(charts, vectorPanels, element.layout.xaxis.range);
  const size = { width: element.clientWidth, height: panels.length > 1 ? element.clientHeight : 400 };
  const source = await Plotly.toImage(figure, { format: "svg", imageDataOnly: true, ...size });
  const svg = new DOMParser().parseFromString(source, "image/svg+xml").documentElement;
  const metadata = document.createElementNS(svg.namespaceURI, "metadata");
  metadata.textContent = formatCsv(element, charts, panels);
  svg.prepend(metadata);
  for (const layer of svg.querySelectorAll(".barlayer")) layer.setAttribute("shape-rendering", "crispEdges"); // no seams
  return new XMLSerializer().serializeToString(svg);
}

function downloadFile(name, type, content) {
  const href = URL.createObjectURL(new Blob([content], { type }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  URL.revokeObjectURL(href);
}

function initializeExport(element, charts) {
  const select = getElement("exported-chart");
  select.append(...buildPanels(charts).map(({ title }) => new Option(title.match(/^[\w ]*\w/)[0], title)));
  const listPanels = () =>
    removeHiddenTraces(element, buildPanels(charts).filter(({ title }) => !select.value || title === select.value));
  const getFileStem = () =>
    `${location.hash.slice(1) || "experiment"}-${select.selectedOptions[0].text.toLowerCase().replaceAll(" ", "-")}`;
  getElement("export-svg").onclick = async () =>
    downloadFile(`${getFileStem()}.svg`, "image/svg+xml", await buildSvg(element, charts, listPanels()));
  getElement("export-csv").onclick = () => downloadFile(`${getFileStem()}.csv`, "text/csv", formatCsv(element, charts, listPanels()));
  getElement("chart-export").hidden = false;
}
