// Signs the operator in, and refreshes every panel, one refresh at a time.

import {ApiError, LedgerReader, deleteToken, describeError, hasToken, saveToken, sendRequest} from './api.js';
import {addSubmitListener, createFigures, createWarningCount, formatCurrentTime, getElement} from './dom.js';
import {setContent} from './patch.js';
import {initializeItems, refreshWatchedItem} from './items.js';
import {initializeLists} from './lists.js';
import {initializeLookups} from './lookups.js';
import {initializeRecords, refreshActions, refreshCompensations} from './records.js';
import {initializeRefusals, refreshRefusals} from './refusals.js';
import {refreshStockAtRisk} from './risks.js';
import {initializeStores, refreshStores} from './stores.js';

const REFRESH_INTERVAL_MS = 2000;
const STALE_WARNING = 'This hub cannot confirm that it is up to date. The figures are its last known state.';

const REJECTION_TEXT = 'The hub does not accept this token.';

/** Carries the banner's text across a reload. */
const BANNER_KEY = 'escrow-banner';

let reader = new LedgerReader(false);
let isRefreshing = false;
let isRefreshRequested = false;

/** @param {string} text empty to hide the banner */
function showBanner(text) {
  getElement('banner').textContent = text;
  getElement('banner').hidden = text === '';
}

function showCurrentView() {
  getElement('sign-in').hidden = hasToken();
  getElement('dashboard').hidden = !hasToken();
  getElement('sign-out').hidden = !hasToken();
}

/** Reads the summary, and falls back to stale reads if the hub is isolated. */
async function readSummary() {
  try {
    const summary = await new LedgerReader(false).read('/v1/summary');
    reader = new LedgerReader(false);
    return summary;
  } catch (error) {
    if (!(error instanceof ApiError && error.status === 503)) {
      throw error;
    }
    reader = new LedgerReader(true);
    showBanner(STALE_WARNING);
    return reader.read('/v1/summary');
  }
}

async function refreshPanels() {
  const [status, summary] = await Promise.all([sendRequest('GET', '/v1/status'), readSummary()]);
  showCurrentView();
  const refreshes = /** @type {const} */ ([
    refreshStores(reader),
    refreshActions(
      reader,
      summary.pending_action_count + summary.in_doubt_action_count + summary.failed_action_count,
      status.scopes.includes('admin'),
    ),
    refreshWatchedItem(reader),
    refreshStockAtRisk(reader),
    refreshCompensations(reader),
    refreshRefusals(reader),
  ]);
  // No panel may still be reading when a failure lets the next refresh begin.
  await Promise.allSettled(refreshes);
  const [storeTotals] = await Promise.all(refreshes);
  setContent(
    'totals',
    ...createFigures({
      ...storeTotals,
      'Balances at risk': createWarningCount(summary.overcommitted_key_count),
      Compensations: summary.compensation_count,
      'Pending actions': summary.pending_action_count,
      'Actions to review': createWarningCount(summary.in_doubt_action_count + summary.failed_action_count),
    }),
  );
  const freshness = reader.isStale ? 'last known state, of unknown age' : `updated ${formatCurrentTime()}`;
  getElement('node-status').textContent = `${status.node} · ${status.shard_count} shards · ${freshness}`;
  showBanner(reader.isStale ? STALE_WARNING : '');
}

/** @param {unknown} error */
function showFailure(error) {
  if (error instanceof ApiError && [401, 403].includes(error.status)) {
    signOut(REJECTION_TEXT);
  } else {
    showBanner(`The page is not up to date. ${describeError(error)}`);
  }
}

/**
 * Reloads a page that has shown the dashboard, so that the next user finds none of its look-ups.
 * @param {string} bannerText
 */
function signOut(bannerText) {
  deleteToken();
  if (getElement('dashboard').hidden) {
    showBanner(bannerText);
    return;
  }
  // Some browsers refill forms after a reload.
  for (const form of document.forms) {
    form.reset();
  }
  sessionStorage.setItem(BANNER_KEY, bannerText);
  location.reload();
}

async function requestRefresh() {
  isRefreshRequested = true;
  while (isRefreshRequested && !isRefreshing && hasToken()) {
    isRefreshRequested = false;
    isRefreshing = true;
    await refreshPanels().catch(showFailure);
    isRefreshing = false;
  }
}

addSubmitListener('sign-in', ({token}) => {
  saveToken(token.trim());
  /** @type {HTMLFormElement} */ (getElement('sign-in')).reset();
  requestRefresh();
});
getElement('sign-out').addEventListener('click', () => signOut(''));
initializeStores();
initializeItems(requestRefresh);
initializeRecords(requestRefresh);
initializeRefusals(requestRefresh);
initializeLookups(() => reader);
initializeLists(() => reader);
showBanner(sessionStorage.getItem(BANNER_KEY) ?? '');
sessionStorage.removeItem(BANNER_KEY);
showCurrentView();
requestRefresh();
setInterval(() => document.hidden || isRefreshing || requestRefresh(), REFRESH_INTERVAL_MS);
