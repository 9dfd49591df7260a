package com.valmere.escrow.localcluster.proxy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.valmere.escrow.runtime.NodeId;

/** One end of a proxied link: a whole store or hub on a wide-area link, or one node on a link inside a store. */
public record LinkEnd(@JsonValue String name) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public LinkEnd {}

    public static LinkEnd ofStore(int store) {
        return new LinkEnd("store-" + store);
    }

    public static LinkEnd ofHub(int hub) {
        return new LinkEnd("hub-" + hub);
    }

    public static LinkEnd ofNode(NodeId node) {
        return new LinkEnd(node.toString());
    }

    /** Returns the store or hub that {@code node} belongs to. */
    public static LinkEnd ofSite(NodeId node) {
        return node.role() == NodeId.Role.STORE ? ofStore(node.group()) : ofHub(node.replica());
    }

    @Override
    public String toString() {
        return name;
    }
}
