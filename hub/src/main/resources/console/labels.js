// The names and units of items, for documents that have only their skus.

import {formatQuantity} from './dom.js';

/** @type {Map<string, {item: ?import('./api.js').Item, readTimeMs: number}>} */
const labelBySku = new Map();

/**
 * @param {import('./api.js').LedgerReader} reader @param {string[]} skus
 * @param {number} maxAgeMs the age up to which a label is not read again, although its item may have been renamed
 */
export async function loadLabels(reader, skus, maxAgeMs = 0) {
  const readTimeMs = performance.now();
  const dueSkus = [...new Set(skus)].filter(
    (sku) => readTimeMs - (labelBySku.get(sku)?.readTimeMs ?? -Infinity) >= maxAgeMs,
  );
  await Promise.all(
    dueSkus.map(async (sku) =>
      labelBySku.set(sku, {item: await reader.readOptional(`/v1/items/${encodeURIComponent(sku)}`), readTimeMs}),
    ),
  );
}

/** @param {string} sku */
export function formatItem(sku) {
  const name = labelBySku.get(sku)?.item?.name;
  return name ? `${sku} · ${name}` : sku;
}

/** @param {string} sku @param {number} quantity */
export function formatItemQuantity(sku, quantity) {
  return formatQuantity(quantity, labelBySku.get(sku)?.item?.unit);
}
