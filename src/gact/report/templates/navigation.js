const getElement = (id) => document.getElementById(id);
const campaignTitle = document.title;
const RELOAD_DELAY_MS = 30_000;
let reloadTimer;

function decompressElement(element) {
  const bytes = Uint8Array.from(atob(element.textContent), (character) => character.charCodeAt(0));
  return new Response(new Blob([bytes]).stream().pipeThrough(new DecompressionStream("gzip"))).text();
}

let plotlyPromise;
function loadPlotly() {
  plotlyPromise ??= decompressElement(getElement("plotly-source")).then((source) => {
    document.head.append(Object.assign(document.createElement("script"), { textContent: source }));
  });
  return plotlyPromise;
}

async function showExperiment(id) {
  const hash = location.hash;
  const elements = ["html", "charts"].map((part) => getElement(`payload-${part}-${id}`));
  const [html, charts] = await Promise.all([...elements.map((item) => item && decompressElement(item)), loadPlotly()]);
  if (hash !== location.hash) return;
  if (html !== null) {
    if (getElement("timeline")) Plotly.purge("timeline");
    getElement("experiment").innerHTML = html; // escaped when it was rendered
    getElement("overview").hidden = true;
    getElement("experiment").hidden = false;
    scrollTo(0, 0);
  }
  await drawTimeline(getElement("timeline"), getElement("chart-note"), JSON.parse(charts));
}

async function showCurrentLocation() {
  const id = location.hash.slice(1);
  readViewState();
  const isKnown = getElement(`payload-html-${id}`) !== null;
  document.title = isKnown ? `${id} · ${campaignTitle}` : campaignTitle;
  if (isKnown) return showExperiment(id);
  getElement("unknown-experiment").hidden = !id || getElement(id) !== null;
  getElement("unknown-experiment").textContent = `This report has no finished experiment ${id}.`;
  getElement("experiment").hidden = true;
  getElement("overview").hidden = false;
  renderOverview();
  scrollTo(0, viewState.scrollY);
}

function saveScrollPosition() {
  if (!location.hash && !getElement("overview").hidden) saveViewState({ scrollY });
}

// The URL keeps the view state. A reload waits until the overview is shown and the user is idle.
function scheduleReload() {
  clearTimeout(reloadTimer);
  reloadTimer = setTimeout(() => (getElement("overview").hidden ? scheduleReload() : location.reload()), RELOAD_DELAY_MS);
}

if (getElement("refresh-time")) {
  for (const type of ["pointermove", "keydown", "scroll"]) addEventListener(type, scheduleReload);
  scheduleReload();
}

if (getElement("overview")) {
  history.scrollRestoration = "manual";
  initializeOverview();
  addEventListener("click", saveScrollPosition);
  addEventListener("scrollend", saveScrollPosition);
  addEventListener("hashchange", showCurrentLocation);
  showCurrentLocation();
} else {
  showExperiment("");
}
