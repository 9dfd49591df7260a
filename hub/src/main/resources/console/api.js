// The hub API, and the parts of its documents that the console reads.

/**
 * @typedef {{store: number, mode: string, merged_position: number, archived_position: number,
 *     open_claim_count: number, is_retired: boolean, awaits_final_report: boolean, is_staging: boolean,
 *     is_archive_available: boolean}} Store
 * @typedef {{store: number, silence_ms: number, gateway_hub: ?number, reported_position: number}} Link
 * @typedef {{sku: string, name: string, unit: string, on_hand: number, debt: number, sold: number, held: number,
 *     exclusive: number, exclusive_pool: number, unlocated: number, compensated: number, oversell_limit: number, blocked: boolean,
 *     shortfall: number}} Item
 * @typedef {{store: number, held: number, exclusive: number, stock: ?number, mode: string,
 *     has_applied_directives: boolean}} Slice
 * @typedef {{id: number, kind: string, gift_card_id?: string,
 *     sku?: string, account?: string, store: number, quantity: number, action: string,
 *     recorded_at: string}} Compensation
 * @typedef {{id: number, store: number, state: string, supplier?: string, amount?: number,
 *     compensation?: Compensation, attempt_count: number, detail: string, recorded_at: string,
 *     revision: number, is_resolved: boolean, idempotency_key: string, till?: string, sequence?: number,
 *     reference?: string}} ExternalAction
 */

const TOKEN_KEY = 'escrow-token';
const TIMEOUT_MS = 10_000;

/** The status of an `ApiError` without a response from a hub node. */
const NO_RESPONSE = 0;

export class ApiError extends Error {
  /** @param {number} status @param {string} detail */
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }

  /** Returns whether the hubs have certainly not applied the request. */
  isRejection() {
    return this.status >= 400 && this.status < 500;
  }
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/**
 * Keeps the token until this tab is closed.
 * @param {string} token
 */
export function saveToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function deleteToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/**
 * @param {string} method @param {string} target @param {object} [body] @param {Record<string, string>} [headers]
 * @returns {Promise<any>}
 */
export async function sendRequest(method, target, body, headers = {}) {
  const request = fetch(target, {
    method,
    headers: {
      Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
      'Content-Type': 'application/json',
      ...headers,
    },
    body: body && JSON.stringify(body),
    cache: 'no-store',
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  const [response, document] = await request
    .then(async (received) => /** @type {const} */ ([received, JSON.parse(await received.text(), keepLargeInteger)]))
    .catch(() => {
      throw new ApiError(NO_RESPONSE, 'This hub node does not answer. If that lasts, open another one.');
    });
  if (!response.ok) {
    throw new ApiError(response.status, document.detail);
  }
  return document;
}

/**
 * Keeps a 64-bit integer as its digits, where a JavaScript number would round it.
 * @param {string} _key @param {unknown} value @param {{source?: string}} [context]
 */
function keepLargeInteger(_key, value, context) {
  return Number.isInteger(value) && !Number.isSafeInteger(value) ? (context?.source ?? value) : value;
}

/** Reads the ledger, either as it is now or as this hub last saw it. */
export class LedgerReader {
  /** @param {boolean} isStale */
  constructor(isStale) {
    this.isStale = isStale;
  }

  /** @param {string} path @param {Record<string, string>} [parameters] */
  read(path, parameters = {}) {
    const query = new URLSearchParams(this.isStale ? {...parameters, consistency: 'stale'} : parameters);
    return sendRequest('GET', `${path}?${query}`);
  }

  /**
   * Returns null for a 404.
   * @param {string} path
   */
  async readOptional(path) {
    try {
      return await this.read(path);
    } catch (error) {
      if (error instanceof ApiError && error.status === 404) {
        return null;
      }
      throw error;
    }
  }

  /**
   * Calls `consumePage` with every page of a list.
   * @param {string} path @param {string} after @param {(page: any) => void} consumePage
   */
  async readPages(path, after, consumePage) {
    for (let next = after; next !== null;) {
      const page = await this.read(path, {after: next, limit: '10000'});
      consumePage(page);
      next = page.next;
    }
  }

  async listStores() {
    /** @type {Store[]} */
    const stores = [];
    await this.readPages('/v1/stores', '0', (page) => stores.push(...page.stores));
    return stores;
  }
}

/**
 * Returns whether the ledger has all that `store` has recorded, apart from its last second.
 * @param {Store} store
 */
export function isFullyMerged(store) {
  return store.is_retired ? !store.awaits_final_report : store.mode === 'connected';
}

/** @param {unknown} error */
export function describeError(error) {
  if (!(error instanceof ApiError)) {
    return `The console has failed: ${error}`;
  }
  return error.status === 503 ? `The hubs cannot answer at the moment (${error.message}).` : error.message;
}
