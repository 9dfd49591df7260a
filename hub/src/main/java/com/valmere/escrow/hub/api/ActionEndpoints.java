package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.api.Pages.RecordList;
import com.valmere.escrow.hub.http.ActionDocuments;
import com.valmere.escrow.hub.http.ApiValues;
import com.valmere.escrow.hub.http.ObjectReader;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.wire.ActionProgress;
import com.valmere.escrow.hub.wire.ActionProgress.State;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.UpdateAction;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.json.Field;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.runtime.http.Routes.Access;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Lists the outbox, and lets an operator retry or resolve an action that is failed or in doubt. */
final class ActionEndpoints {
    private static final List<String> STATE_NAMES = List.of("pending", "done", "failed", "in_doubt");

    private final Shards shards;

    ActionEndpoints(Shards shards) {
        this.shards = shards;
    }

    void registerRoutes(Routes routes) {
        routes.add(
                "GET",
                "/v1/external-actions",
                Access.READ,
                QueryParameters.ofFilteredPage("state", "is_resolved"),
                this::listActions);
        routes.add(
                "GET",
                "/v1/external-actions/{id}",
                Access.READ,
                QueryParameters.READ,
                request -> readAction(request).thenApply(ActionEndpoints::toResponse));
        routes.add("POST", "/v1/external-actions/{id}/retry", Access.ADMIN, this::retryAction);
        routes.add("POST", "/v1/external-actions/{id}/resolve", Access.ADMIN, this::resolveAction);
    }

    private CompletableFuture<HttpResponse> listActions(HttpRequest request) {
        String stateName = request.getQueryParameter("state");
        if (stateName != null && !STATE_NAMES.contains(stateName)) {
            throw Problem.ofInvalidField("state", "must be one of " + String.join(", ", STATE_NAMES));
        }
        String isResolved = request.getQueryParameter("is_resolved");
        if (isResolved != null && !isResolved.matches("true|false")) {
            throw Problem.ofInvalidField("is_resolved", "must be true or false");
        }
        LedgerQuery.Builder filters = LedgerQuery.newBuilder();
        Optional.ofNullable(stateName).map(ActionEndpoints::parseState).ifPresent(filters::setActionState);
        Optional.ofNullable(isResolved).map(Boolean::valueOf).ifPresent(filters::setActionIsResolved);
        Pages.QueryKind queryKind =
                (query, page) -> query.mergeFrom(filters.build()).setListActions(page);
        RecordList<ExternalAction> actions = new RecordList<>(
                queryKind, QueryResult::getActionsList, ExternalAction::getId, ExternalAction::getRecordedAtMs);
        return new Pages(shards)
                .readRecords(request, actions)
                .thenApply(page -> page.toResponse("external_actions", ActionEndpoints::describeAction));
    }

    private CompletableFuture<ExternalAction> readAction(HttpRequest request) {
        long id = HttpRequest.parseInteger("id", request.getPathParameter("id"), 0, Long.MAX_VALUE);
        return shards.query(getShard(id), LedgerQuery.newBuilder().setGetAction(id), request)
                .thenApply(result -> result.getActionsList().stream()
                        .findFirst()
                        .orElseThrow(
                                () -> new Problem(404, "unknown_action", "the ledger has no external action " + id)));
    }

    /** The operator asserts that the receiver did not run the action, which closes any open attempt. */
    private CompletableFuture<HttpResponse> retryAction(HttpRequest request) {
        QueryParameters.checkEmptyBody(request);
        return changeAction(
                request,
                ActionProgress.newBuilder()
                        .setState(State.STATE_PENDING)
                        .setIsRetried(true)
                        .setDetail("retried by an operator"));
    }

    private CompletableFuture<HttpResponse> resolveAction(HttpRequest request) {
        ActionProgress.Builder progress =
                ActionProgress.newBuilder().setIsResolved(true).setDetail("resolved by an operator");
        new ObjectReader()
                .requireField(Field.STATE, json -> progress.setState(parseState(json.readChoice("done", "failed"))))
                .allowField(
                        Field.NOTE,
                        json -> progress.setDetail(
                                progress.getDetail() + ": " + json.readText(1, Limits.MAX_TEXT_LENGTH)))
                .readBody(request.getBody());
        return changeAction(request, progress);
    }

    private CompletableFuture<HttpResponse> changeAction(HttpRequest request, ActionProgress.Builder progress) {
        OptionalLong expectedRevision = EntityTags.getExpectedVersion(request);
        return readAction(request).thenCompose(action -> {
            if (expectedRevision.orElse(action.getRevision()) != action.getRevision()) {
                throw Shards.createVersionProblem();
            }
            State state = action.getProgress().getState();
            if (state != State.STATE_FAILED && state != State.STATE_IN_DOUBT) {
                throw new Problem(409, "conflict", "only a failed or in_doubt action can be retried or resolved")
                        .addMember("state", formatState(state));
            }
            boolean wasRetried = action.getProgress().getIsRetried();
            boolean mayHaveRun =
                    state == State.STATE_IN_DOUBT || action.getProgress().getIsResolved();
            if (progress.getState() == State.STATE_PENDING && wasRetried && mayHaveRun && expectedRevision.isEmpty()) {
                throw new Problem(
                        428,
                        "if_match_required",
                        "action " + action.getId()
                                + " was retried before and may have run; to retry it again, send its ETag as If-Match");
            }
            progress.setAttemptCount(action.getProgress().getAttemptCount())
                    .setIsRetried(wasRetried || progress.getIsRetried());
            UpdateAction.Builder update = UpdateAction.newBuilder()
                    .setId(action.getId())
                    .setExpectedRevision(action.getRevision())
                    .setProgress(progress);
            return shards.submitIfAwaited(
                            getShard(action.getId()), LedgerCommand.newBuilder().setUpdateAction(update), request)
                    .thenApply(_ -> toResponse(action.toBuilder()
                            .setRevision(action.getRevision() + 1)
                            .setProgress(progress)
                            .build()));
        });
    }

    private static HttpResponse toResponse(ExternalAction action) {
        return EntityTags.addTag(HttpResponse.ofJson(200, describeAction(action)), action.getRevision());
    }

    private int getShard(long actionId) {
        return (int) (actionId % shards.count()) + 1;
    }

    private static State parseState(String name) {
        return ApiValues.parseEnum(State.class, "STATE_", name);
    }

    private static String formatState(State state) {
        return ApiValues.formatEnum(state, "STATE_");
    }

    private static Map<String, Object> describeAction(ExternalAction action) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("id", action.getId());
        fields.put("store", action.getStore());
        fields.put("state", formatState(action.getProgress().getState()));
        if (action.hasSupplierCharge()) {
            fields.put("type", "supplier_charge");
            fields.putAll(ActionDocuments.describeRequest(action));
        } else {
            fields.put("type", "compensation_notice");
            fields.put("compensation", ActionDocuments.describeRequest(action));
        }
        fields.put("recorded_at", ApiValues.formatTime(action.getRecordedAtMs()));
        fields.put("idempotency_key", ActionDocuments.getIdempotencyKey(action));
        fields.put("attempt_count", action.getProgress().getAttemptCount());
        fields.put("revision", action.getRevision());
        fields.put("is_resolved", action.getProgress().getIsResolved());
        fields.put("detail", action.getProgress().getDetail());
        return fields;
    }
}
