// The watched item with its slices, and the list of stock at risk.

import {ApiError} from './api.js';
import {
  addSubmitListener,
  createBadge,
  createButton,
  createElement,
  createFigures,
  createProgress,
  createTable,
  formatNumber,
  getElement,
  setContent,
  sumRows,
} from './dom.js';

/** @typedef {import('./api.js').Item} Item */
/** @typedef {import('./api.js').Slice} Slice */

/** @type {?string} */
let watchedSku = null;

/**
 * The watched item's previous reading, from which its sales rate follows.
 * @type {?{sold: number, timeMs: number}}
 */
let previousReading = null;

/** @type {() => void} */
let requestRefresh;

/** @param {() => void} refresh */
export function initializeItems(refresh) {
  requestRefresh = refresh;
  addSubmitListener('item-form', ({sku}) => watchItem(sku));
}

/** @param {string} sku */
function watchItem(sku) {
  watchedSku = sku;
  previousReading = null;
  /** @type {HTMLFormElement} */ (getElement('item-form')).sku.value = sku;
  requestRefresh();
}

/** @param {import('./api.js').LedgerReader} reader */
export async function refreshWatchedItem(reader) {
  const sku = watchedSku;
  if (sku === null) {
    setContent('item', createElement('p', 'note', 'Enter a SKU to follow its sales and see who holds its stock.'));
    return;
  }
  const path = `/v1/items/${encodeURIComponent(sku)}`;
  try {
    const [item, {slices}] = await Promise.all([reader.read(path), reader.read(`${path}/slices`)]);
    if (sku === watchedSku) {
      renderItem(item, slices);
    }
  } catch (error) {
    if (!(error instanceof ApiError && [400, 404].includes(error.status))) {
      throw error;
    }
    setContent('item', createElement('p', 'error', error.message));
  }
}

/** @param {Item} item */
function measureSalesRate(item) {
  const previous = previousReading;
  const timeMs = performance.now();
  previousReading = {sold: item.sold, timeMs};
  return previous === null ? '…' : Math.round((1000 * (item.sold - previous.sold)) / (timeMs - previous.timeMs));
}

/** @param {Item} item @param {Slice[]} slices */
function renderItem(item, slices) {
  const holders = slices.filter((slice) => slice.held > 0).sort((first, second) => second.held - first.held);
  const total = item.sold + item.on_hand;
  const unit = item.unit === 'gram' ? 'grams' : 'units';
  setContent(
    'item',
    createElement('h3', '', `${item.sku} · ${item.name}${item.blocked ? ' · blocked' : ''}`),
    createProgress(item.sold, total),
    createElement('p', 'note', `${formatNumber(item.sold)} of ${formatNumber(total)} ${unit} sold`),
    createElement(
      'dl',
      'figures',
      ...createFigures({
        'On hand': item.on_hand,
        Pool: item.pool,
        'Held, live': sumRows(holders, (slice) => (slice.mode === 'partitioned' ? 0 : slice.held)),
        'Held, partitioned': sumRows(holders, (slice) => (slice.mode === 'partitioned' ? slice.held : 0)),
        'Sold a second': measureSalesRate(item),
        'Oversell limit': item.oversell_limit,
        Compensated: item.compensated,
        Debt: item.debt,
      }),
    ),
    createElement(
      'div',
      'scroll',
      createTable(holders, 'No store holds a slice.', [
        {title: 'Store', getCell: (slice) => String(slice.store)},
        {title: 'Mode', getCell: (slice) => createBadge(slice.mode)},
        {title: 'Directives', getCell: (slice) => (slice.has_applied_directives ? 'applied' : 'in flight')},
        {title: 'Held', getCell: (slice) => slice.held, isNumber: true},
      ]),
    ),
  );
}

/** @param {import('./api.js').LedgerReader} reader */
export async function refreshStockAtRisk(reader) {
  /** @type {{items: Item[], next: ?string}} */
  const {items, next} = await reader.read('/v1/overcommitted-items');
  /** @param {Item} item */
  const getUnitsAtRisk = (item) => Math.max(0, item.held - item.on_hand);
  items.sort((first, second) => getUnitsAtRisk(second) - getUnitsAtRisk(first));
  const table = createTable(items, 'Every slice is backed by stock.', [
    {title: 'SKU', getCell: (item) => createButton(item.sku, () => watchItem(item.sku))},
    {title: 'Name', getCell: (item) => item.name},
    {title: 'On hand', getCell: (item) => item.on_hand, isNumber: true},
    {title: 'Held', getCell: (item) => item.held, isNumber: true},
    {title: 'At risk', getCell: getUnitsAtRisk, isNumber: true},
  ]);
  const omission = createElement('p', 'note', `Only ${formatNumber(items.length)} of the items at risk were ranked.`);
  setContent('risk-table', table, ...(next === null ? [] : [omission]));
}
