package com.valmere.escrow.runtime;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Names one process: {@code store-<store>-<replica>} or {@code hub-<hub>-<shard>}. All numbers start at 1.
 *
 * @param group the node's Raft group: its store, or its shard
 * @param replica the node's number in its group, 1 to 3; for a hub node, its hub
 */
public record NodeId(Role role, int group, int replica) {
    public static final int REPLICA_COUNT = 3;

    private static final Pattern FORMAT = Pattern.compile("(store|hub)-([1-9]\\d{0,4})-([1-9]\\d{0,4})");

    public enum Role {
        STORE,
        HUB
    }

    public NodeId {
        if (group < 1 || replica < 1 || replica > REPLICA_COUNT) {
            throw new IllegalArgumentException("no node has group " + group + " and replica " + replica);
        }
    }

    public static NodeId ofStore(int store, int replica) {
        return new NodeId(Role.STORE, store, replica);
    }

    public static NodeId ofHub(int hub, int shard) {
        return new NodeId(Role.HUB, shard, hub);
    }

    public static NodeId parse(String text) {
        Matcher matcher = FORMAT.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("a node id looks like store-1-2 or hub-3-1, got: " + text);
        }
        int first = Integer.parseInt(matcher.group(2));
        int second = Integer.parseInt(matcher.group(3));
        return matcher.group(1).equals("store") ? ofStore(first, second) : ofHub(first, second);
    }

    /** Returns the members of this node's Raft group, itself included, in replica order. */
    public List<NodeId> getGroupMembers() {
        return IntStream.rangeClosed(1, REPLICA_COUNT)
                .mapToObj(member -> new NodeId(role, group, member))
                .toList();
    }

    /** Returns the other two members of this node's group. */
    public List<NodeId> getPeers() {
        return getGroupMembers().stream().filter(member -> !equals(member)).toList();
    }

    /** Returns false for the nodes of two different stores, which never talk to each other. */
    public boolean canCommunicateWith(NodeId other) {
        return role == Role.HUB || other.role == Role.HUB || group == other.group;
    }

    /** Every message compares several ids, and the generated method is slow without the optimizing compiler. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof NodeId id && role == id.role && group == id.group && replica == id.replica;
    }

    /** Unlike an enum's hash code, this one is equal in every run, so that hash order is too. */
    @Override
    public int hashCode() {
        return (group * (REPLICA_COUNT + 1) + replica) * 2 + (role == Role.HUB ? 1 : 0);
    }

    @Override
    public String toString() {
        return role == Role.STORE ? "store-" + group + "-" + replica : "hub-" + replica + "-" + group;
    }
}
