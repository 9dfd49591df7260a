// Refused sales by store and by item, and the stock records that need a recount.

import {sendRequest} from './api.js';
import {
  addSubmitListener,
  createButton,
  createElement,
  createTable,
  formatDuration,
  formatNumber,
  formatPercent,
  formatQuantity,
  formatRanges,
  getInput,
  sumRows,
} from './dom.js';
import {ITEM_COLUMNS} from './items.js';
import {createPageContainer, createPager} from './pager.js';
import {setContent} from './patch.js';

/**
 * @typedef {{store: number, age_ms: number, sale_count: ?number, refused_counts: Record<string, number>,
 *     cut_coverage: ?number}} StoreRefusals
 * @typedef {{sku: string, name: string, refused_count: number, store_count: number}} ItemRefusals
 * @typedef {{store: number, sku: string, name: string, unit: string, stock: number, found: number,
 *     shortfall: number}} Recount
 */

/** As often as stores send their figures. */
const REFRESH_INTERVAL_MS = 10_000;
const MAX_CURRENT_AGE_MS = 3 * REFRESH_INTERVAL_MS;
const RECOUNT_PAGE_ROW_COUNT = 500;

/** @type {Record<string, string>} */
let filter = {};
let nextRefreshTimeMs = 0;

/**
 * Those of the second page of recounts through the selected one.
 * @type {string[]}
 */
let recountCursors = [];

/** @type {() => void} */
let requestRefresh;

/** @param {() => void} refresh */
export function initializeRefusals(refresh) {
  requestRefresh = refresh;
  addSubmitListener('refusal-form', ({store}) => selectStore(store));
}

/** @param {string} store empty for all stores */
function selectStore(store) {
  filter = store === '' ? {} : {store};
  getInput('refusal-store').value = store;
  selectRecountPage([]);
}

/** @param {string[]} cursors */
function selectRecountPage(cursors) {
  recountCursors = cursors;
  nextRefreshTimeMs = 0;
  requestRefresh();
}

/** @param {import('./api.js').LedgerReader} reader */
export async function refreshRefusals(reader) {
  if (performance.now() < nextRefreshTimeMs) {
    return;
  }
  const requestedCursors = recountCursors;
  const [{stores, items}, recountPage, ledgerStores] = await Promise.all([
    sendRequest('GET', `/v1/refusals?${new URLSearchParams(filter)}`),
    reader.read('/v1/recounts', {
      ...filter,
      after: recountCursors.at(-1) ?? '0',
      limit: String(RECOUNT_PAGE_ROW_COUNT),
    }),
    reader.listStores(),
  ]);
  if (requestedCursors !== recountCursors) {
    return;
  }
  nextRefreshTimeMs = performance.now() + REFRESH_INTERVAL_MS;
  const selectedStores = ledgerStores.filter(({store}) => filter.store === undefined || store === Number(filter.store));
  if (filter.store !== undefined && selectedStores.length === 0) {
    for (const id of ['refusal-table', 'refused-item-table', 'recount-table']) {
      setContent(id, createElement('p', 'error', `Store ${filter.store} is not a store of this chain.`));
    }
    return;
  }
  const reportingStores = new Set(/** @type {StoreRefusals[]} */ (stores).map(({store}) => store));
  const unknownRows = selectedStores
    .filter(({store, is_retired: isRetired}) => !isRetired && !reportingStores.has(store))
    .map(({store}) => ({store, age_ms: 0, sale_count: null, refused_counts: {}, cut_coverage: null}));
  renderStores([...unknownRows, ...stores]);
  renderItems(items, unknownRows.length > 0);
  renderRecounts(recountPage);
}

/** @param {StoreRefusals} store */
function getRefusedShare(store) {
  return sumRows(Object.values(store.refused_counts), (count) => count) / Math.max(1, store.sale_count ?? 0);
}

/**
 * Returns the share of sales that the store has refused or would refuse in a cut, whichever is larger and known.
 * @param {StoreRefusals} store
 */
function getWorstShare(store) {
  return Math.max(getRefusedShare(store), 1 - (store.cut_coverage ?? 1));
}

/** @param {StoreRefusals} store */
function hasUnknownCoverage(store) {
  return store.cut_coverage === null && store.sale_count !== 0;
}

/** @param {StoreRefusals} store */
function describeCauses(store) {
  const causes = Object.entries(store.refused_counts)
    .filter(([, count]) => count > 0)
    .map(([cause, count]) => `${formatNumber(count)} ${cause.replace('_', ' ')}`);
  const age = store.age_ms > MAX_CURRENT_AGE_MS ? ` (as of ${formatDuration(store.age_ms)} ago)` : '';
  return causes.join(', ') + age;
}

/** @param {StoreRefusals[]} stores */
function renderStores(stores) {
  const unknownStores = stores.filter(hasUnknownCoverage).map(({store}) => store);
  const ranges = formatRanges(unknownStores.sort((first, second) => first - second));
  stores.sort(
    (first, second) =>
      getWorstShare(second) - getWorstShare(first) ||
      Number(hasUnknownCoverage(second)) - Number(hasUnknownCoverage(first)),
  );
  /** @type {import('./dom.js').Column<StoreRefusals>[]} */
  const columns = [
    {title: 'Store', getCell: ({store}) => createButton(String(store), () => selectStore(String(store)))},
    {
      title: 'Cut coverage',
      getCell: (store) => (store.cut_coverage === null ? 'unknown' : formatPercent(store.cut_coverage)),
      isNumber: true,
    },
    {title: 'Sales', getCell: (store) => store.sale_count ?? 'unknown', isNumber: true},
    {
      title: 'Refused',
      getCell: (store) => (store.sale_count === null ? 'unknown' : formatPercent(getRefusedShare(store))),
      isNumber: true,
    },
    {title: 'Causes', getCell: describeCauses},
  ];
  setContent(
    'refusal-table',
    ...(unknownStores.length === 0 ? [] : [createElement('p', 'error', `Stores with an unknown coverage: ${ranges}.`)]),
    createTable(stores, 'No store has sent figures.', columns, ({store}) => store),
  );
}

/** @param {ItemRefusals[]} items @param {boolean} isIncomplete whether the hubs lack the figures of a store */
function renderItems(items, isIncomplete) {
  /** @type {import('./dom.js').Column<ItemRefusals>[]} */
  const columns = [
    ...ITEM_COLUMNS,
    {title: 'Refused sales', getCell: (item) => item.refused_count, isNumber: true},
    {title: 'Stores', getCell: (item) => item.store_count, isNumber: true},
  ];
  setContent(
    'refused-item-table',
    createTable(
      items,
      isIncomplete ? 'No refusal is known, but figures are missing.' : 'No item was refused.',
      columns,
      (item) => item.sku,
    ),
  );
}

/** @param {{recounts: Recount[], next: ?string}} page */
function renderRecounts({recounts, next}) {
  /** @type {import('./dom.js').Column<Recount>[]} */
  const columns = [
    {title: 'Store', getCell: (row) => String(row.store)},
    ...ITEM_COLUMNS,
    {title: 'Record', getCell: (row) => formatQuantity(row.stock, row.unit), isNumber: true},
    {title: 'Found', getCell: (row) => formatQuantity(row.found, row.unit), isNumber: true},
    {title: "Item's shortfall", getCell: (row) => formatQuantity(row.shortfall, row.unit), isNumber: true},
  ];
  const emptyText = recountCursors.length === 0 ? 'No record is known to be wrong.' : 'There are no further records.';
  const table = createTable(recounts, emptyText, columns, (row) => `${row.store} ${row.sku}`, {
    maxRowCount: RECOUNT_PAGE_ROW_COUNT,
  });
  setContent(
    'recount-table',
    createPageContainer(recountCursors, table),
    createPager(recountCursors, next, selectRecountPage),
  );
}
