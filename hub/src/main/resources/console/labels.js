// The names and units of items, for documents that have only their skus. Each is read once.

import {formatQuantity} from './dom.js';

/** @type {Map<string, ?import('./api.js').Item>} */
const itemBySku = new Map();

/** @param {import('./api.js').LedgerReader} reader @param {string[]} skus */
export async function loadLabels(reader, skus) {
  const missingSkus = [...new Set(skus)].filter((sku) => !itemBySku.has(sku));
  await Promise.all(
    missingSkus.map(async (sku) =>
      itemBySku.set(sku, await reader.readOptional(`/v1/items/${encodeURIComponent(sku)}`)),
    ),
  );
}

/** @param {string} sku */
export function formatItem(sku) {
  const name = itemBySku.get(sku)?.name;
  return name ? `${sku} · ${name}` : sku;
}

/** @param {string} sku @param {number} quantity */
export function formatItemQuantity(sku, quantity) {
  return formatQuantity(quantity, itemBySku.get(sku)?.unit);
}
