package com.valmere.escrow.store;

import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.runtime.OverloadedException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Starts replicas that refuse every command while {@code isOverloaded} returns true. */
record OverloadableReplicas(Replica.Factory factory, BooleanSupplier isOverloaded) implements Replica.Factory {
    @Override
    @SuppressWarnings("unchecked")
    public <R> Replica<R> startReplica(StateMachine<R> stateMachine) {
        Replica<R> replica = factory.startReplica(stateMachine);
        InvocationHandler handler =
                (_, method, arguments) -> method.getName().equals("submit") && isOverloaded.getAsBoolean()
                        ? CompletableFuture.failedFuture(new OverloadedException("the command queue is full"))
                        : method.invoke(replica, arguments);
        return (Replica<R>)
                Proxy.newProxyInstance(Replica.class.getClassLoader(), new Class<?>[] {Replica.class}, handler);
    }
}
