// The URL's query has the view state, so it can be shared and survives Back, Forward and a reload.
const EMPTY_FILTER = { text: "", list: "", fields: {} };
const baselineSelects = [...document.querySelectorAll("select[data-baseline]")];
const DEFAULT_OPTIONS = {
  text: "", list: "", sort: "", order: "ascending", by: "value", grouping: "",
  ...Object.fromEntries(baselineSelects.map(({ name }) => [name, ""])),
};
const FIELD_PREFIX = "field.";
const collator = new Intl.Collator("en", { numeric: true });
let viewState;
let experimentRows = [];

const normalizeText = (text) => ` ${text.toLowerCase().replace(/[^\p{L}\p{N}]+/gu, " ").trim()}`;

function readViewState() {
  const entries = [...new URLSearchParams(location.search)];
  const fields = entries.filter(([key]) => key.startsWith(FIELD_PREFIX));
  viewState = {
    ...DEFAULT_OPTIONS,
    ...Object.fromEntries(entries),
    fields: Object.fromEntries(fields.map(([key, value]) => [key.slice(FIELD_PREFIX.length), value])),
    scrollY: history.state?.scrollY ?? viewState?.scrollY ?? 0, // a new entry inherits the previous one's
  };
  saveViewState({});
}

function saveViewState(changes) {
  viewState = { ...viewState, ...changes };
  const url = new URL(location);
  url.search = new URLSearchParams([
    ...Object.entries(DEFAULT_OPTIONS).flatMap(([key, value]) => (viewState[key] === value ? [] : [[key, viewState[key]]])),
    ...Object.entries(viewState.fields).flatMap(([name, value]) => (value ? [[FIELD_PREFIX + name, value]] : [])),
  ]);
  history.replaceState({ scrollY: viewState.scrollY }, "", url);
}

function updateOverview(changes) {
  saveViewState(changes);
  renderOverview();
}

function selectOption(select, value) {
  if (![...select.options].some((option) => option.value === value)) select.append(new Option(value, value));
  select.value = value;
}

function renderOverview() {
  getElement("filter").value = viewState.text;
  getElement("sort-key").value = viewState.by;
  Object.assign(getElement("list-filter"), { textContent: `${viewState.list} ×`, hidden: !viewState.list });
  for (const select of document.querySelectorAll("#field-filters select")) {
    selectOption(select, viewState.fields[select.name] ?? "");
  }
  const grouping = getElement("grouping");
  if (grouping) {
    grouping.selectedIndex = Math.max(0, [...grouping.options].findIndex(({ value }) => value === viewState.grouping));
    document.querySelectorAll("#effects table").forEach((table, index) => {
      table.hidden = index !== grouping.selectedIndex;
    });
  }
  baselineSelects.forEach(showContrasts);
  filterRows(viewState);
  sortRows(viewState);
}

// The section has a payload for each option of `select`.
async function showContrasts(select) {
  const index = Math.max(0, [...select.options].findIndex(({ value }) => value === viewState[select.name]));
  const section = select.closest("section");
  const details = section.querySelector("details");
  select.selectedIndex = index;
  if (index === Number(details.dataset.index ?? 0)) return;
  const html = await decompressElement(section.querySelectorAll("script")[index]);
  if (index !== select.selectedIndex) return;
  Object.assign(details, { innerHTML: html, open: true }); // escaped when it was rendered
  details.dataset.index = index;
}

// A term matches the start of a word, so that "harmed" does not match "unharmed".
function filterRows({ text, fields, list }) {
  const terms = text.split(/\s+/).map(normalizeText);
  const button = [...document.querySelectorAll("button[data-list]")].find(({ dataset }) => dataset.list === list);
  const idSet = list && new Set(button?.dataset.ids.split(" "));
  const isVisible = (row) =>
    (!idSet || idSet.has(row.element.dataset.id)) &&
    terms.every((term) => row.text.includes(term)) &&
    Object.entries(fields).every(([name, value]) => !value || row.fields.get(name)?.includes(value));
  for (const row of experimentRows) row.element.hidden = !isVisible(row);
  const visibleCount = experimentRows.filter((row) => !row.element.hidden).length;
  getElement("row-count").textContent = `${visibleCount} of ${experimentRows.length}`;
  getElement("clear-filter").hidden = !(text || list || Object.values(fields).some(Boolean));
}

// Rows without a verdict have fewer cells, and stay last.
function sortRows({ sort, order, by }) {
  const table = getElement("experiments");
  const headers = [...table.tHead.rows[0].cells];
  for (const header of headers) header.ariaSort = null;
  const elements = experimentRows.map((row) => row.element).filter(({ cells }) => cells.length === headers.length);
  const sortIndex = headers.findIndex((header) => header.dataset.key === sort);
  if (sortIndex >= 0) {
    const sortSign = order === "descending" ? -1 : 1;
    headers[sortIndex].ariaSort = order;
    const compareCells = (first, second) =>
      by in first.dataset
        ? first.dataset[by] - second.dataset[by]
        : collator.compare(first.textContent, second.textContent);
    elements.sort((first, second) => sortSign * compareCells(first.cells[sortIndex], second.cells[sortIndex]));
  }
  const body = table.tBodies[0];
  if (elements.some((element, index) => element !== body.rows[index])) body.prepend(...elements);
}

// A field gets a filter if one of its values is absent from some experiment, or if the URL sets it.
function createFieldFilters() {
  for (const name of new Set([...experimentRows.flatMap((row) => [...row.fields.keys()]), ...Object.keys(viewState.fields)])) {
    const values = experimentRows.flatMap((row) => row.fields.get(name) ?? []);
    const distinctValues = [...new Set(values)].sort(collator.compare);
    if (values.length === distinctValues.length * experimentRows.length && !(name in viewState.fields)) continue;
    const select = Object.assign(document.createElement("select"), { name });
    select.append(new Option("any", ""), ...distinctValues.map((value) => new Option(value, value)));
    select.addEventListener("change", () => updateOverview({ fields: { ...viewState.fields, [name]: select.value } }));
    const label = document.createElement("label");
    label.append(name, select);
    getElement("field-filters").append(label);
  }
}

function initializeOverview() {
  experimentRows = [...getElement("experiments").tBodies[0].rows].map((element) => {
    const fields = new Map(JSON.parse(element.dataset.fields));
    return { element, fields, text: normalizeText([element.textContent, ...fields.values()].join(" ")) };
  });
  readViewState();
  createFieldFilters();
  getElement("list-filter").addEventListener("click", () => updateOverview({ list: "" }));
  getElement("sort-key").addEventListener("change", ({ target }) => updateOverview({ by: target.value }));
  getElement("filter").addEventListener("input", ({ target }) => updateOverview({ text: target.value }));
  getElement("clear-filter").addEventListener("click", () => updateOverview(EMPTY_FILTER));
  getElement("grouping")?.addEventListener("change", ({ target }) => updateOverview({ grouping: target.value }));
  for (const select of baselineSelects) {
    select.addEventListener("change", () => updateOverview({ [select.name]: select.value }));
  }
  for (const header of document.querySelectorAll("#experiments th")) {
    header.addEventListener("click", () =>
      updateOverview({ sort: header.dataset.key, order: header.ariaSort === "ascending" ? "descending" : "ascending" }),
    );
  }
  for (const button of document.querySelectorAll("button[data-ids]")) {
    button.addEventListener("click", () => {
      updateOverview({ ...EMPTY_FILTER, list: button.dataset.list });
      getElement("experiment-list").scrollIntoView();
    });
  }
}
