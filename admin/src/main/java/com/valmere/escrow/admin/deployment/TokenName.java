package com.valmere.escrow.admin.deployment;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.security.TokenRole;
import java.util.List;
import java.util.Locale;

/**
 * Names one of a deployment's tokens: {@code admin}, {@code read}, {@code metrics} or {@code till-<store>}.
 *
 * @param store the store of a till token, and 0 for the other roles
 */
public record TokenName(TokenRole role, int store) {
    public static final TokenName ADMIN = new TokenName(TokenRole.ADMIN, 0);
    public static final TokenName READ = new TokenName(TokenRole.READ, 0);
    public static final TokenName METRICS = new TokenName(TokenRole.METRICS, 0);

    private static final String TILL_PREFIX = "till-";

    public static TokenName ofTill(int store) {
        return new TokenName(TokenRole.TILL, store);
    }

    public static TokenName parse(String text) {
        if (text.matches(TILL_PREFIX + "[1-9]\\d{0,4}")) {
            return ofTill(Integer.parseInt(text.substring(TILL_PREFIX.length())));
        }
        return List.of(ADMIN, READ, METRICS).stream()
                .filter(name -> name.toString().equals(text))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "a token name is admin, read, metrics or till-<store>, got: " + text));
    }

    static List<TokenName> listAcceptedBy(NodeId node) {
        return node.role() == NodeId.Role.HUB ? List.of(ADMIN, READ, METRICS) : List.of(ofTill(node.group()), METRICS);
    }

    boolean isAcceptedBy(NodeId node) {
        return listAcceptedBy(node).contains(this);
    }

    @Override
    public String toString() {
        return role == TokenRole.TILL ? TILL_PREFIX + store : role.name().toLowerCase(Locale.ROOT);
    }
}
