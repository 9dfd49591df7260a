// The watched item with its slices.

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
  formatQuantity,
  getElement,
  sumRows,
} from './dom.js';
import {setContent} from './patch.js';

/** @typedef {import('./api.js').Item} Item */
/** @typedef {import('./api.js').Slice} Slice */

const RATE_WINDOW_MS = 60_000;

/** @type {import('./dom.js').Column<{sku: string, name: string}>[]} */
export const ITEM_COLUMNS = [
  {title: 'SKU', getCell: (item) => createButton(item.sku, () => watchItem(item.sku))},
  {title: 'Name', getCell: (item) => item.name},
];

/** @type {?string} */
let watchedSku = null;

/**
 * The watched item's recent readings, oldest first, from which its sales rate follows.
 * @type {{sold: number, timeMs: number, modeByStore: Map<number, string>}[]}
 */
let readings = [];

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
  readings = [];
  setContent('item', createElement('p', 'note', `No figures of ${sku} have been read yet.`));
  /** @type {HTMLFormElement} */ (getElement('item-form')).sku.value = sku;
  getElement('item-form').scrollIntoView({block: 'nearest'});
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

/**
 * A void lowers `sold`, so only its increases count. A store that reconnects adds all the sales of its cut at once, so
 * such an interval is left out.
 * @param {Item} item @param {Slice[]} slices
 */
function measureSalesRate(item, slices) {
  const timeMs = performance.now();
  const modeByStore = new Map(slices.filter(({mode}) => mode !== 'connected').map(({store, mode}) => [store, mode]));
  readings = readings.filter((reading) => timeMs - reading.timeMs < RATE_WINDOW_MS);
  readings.push({sold: item.sold, timeMs, modeByStore});
  const intervals = readings
    .slice(1)
    .map((end, index) => ({start: readings[index], end}))
    .filter(({start, end}) => [...start.modeByStore].every(([store, mode]) => end.modeByStore.get(store) === mode));
  const sold = sumRows(intervals, ({start, end}) => Math.max(0, end.sold - start.sold));
  const ratePerMinute = (60_000 * sold) / sumRows(intervals, ({start, end}) => end.timeMs - start.timeMs);
  return intervals.length === 0 ? '…' : formatQuantity(Number(ratePerMinute.toPrecision(2)), item.unit);
}

/** @param {Item} item @param {Slice[]} slices */
function renderItem(item, slices) {
  const holders = slices
    .filter((slice) => slice.held > 0 || slice.stock)
    .sort((first, second) => second.held - first.held);
  const total = item.sold + item.on_hand;
  const partitionedHeld = sumRows(holders, (slice) => (slice.mode === 'partitioned' ? slice.held : 0));
  /** @param {number} quantity */
  const formatStock = (quantity) => formatQuantity(quantity, item.unit);
  setContent(
    'item',
    createElement('h3', '', `${item.sku} · ${item.name}${item.blocked ? ' · blocked' : ''}`),
    createProgress(item.sold, total),
    createElement('p', 'note', `${formatNumber(item.sold)} of ${formatStock(total)} sold`),
    createElement(
      'dl',
      'figures',
      ...createFigures({
        'On hand': formatStock(item.on_hand),
        Unlocated: formatStock(item.unlocated),
        'Held, live': formatStock(item.held - partitionedHeld),
        'Held, partitioned': formatStock(partitionedHeld),
        'Held exclusively': formatStock(item.exclusive),
        'Exclusive pool': formatStock(item.exclusive_pool),
        'Sold a minute': measureSalesRate(item, slices),
        'Oversell limit': formatStock(item.oversell_limit),
        Compensated: formatStock(item.compensated),
        Debt: formatStock(item.debt),
        ...(item.shortfall > 0 ? {Shortfall: formatStock(item.shortfall)} : {}),
      }),
    ),
    createElement(
      'div',
      'scroll',
      createTable(holders, 'No store holds a slice or has a stock record.', [
        {title: 'Store', getCell: (slice) => String(slice.store)},
        {title: 'Mode', getCell: (slice) => createBadge(slice.mode)},
        {title: 'Directives', getCell: (slice) => (slice.has_applied_directives ? 'applied' : 'in flight')},
        {title: 'Record', getCell: (slice) => (slice.stock === null ? '' : formatStock(slice.stock)), isNumber: true},
        {title: 'Exclusive', getCell: (slice) => formatStock(slice.exclusive), isNumber: true},
        {title: 'Held', getCell: (slice) => formatStock(slice.held), isNumber: true},
      ]),
    ),
  );
}
