package com.valmere.escrow.simulation;

import static java.lang.constant.ConstantDescs.CD_long;

import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.store.state.Session;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** A protocol rule that is removed by putting a few instructions in front of one production method, as it is loaded. */
enum PlantedBug {
    /** The store takes every reply for one of its current epoch. */
    NO_EPOCH_FENCE("store.link.HubLink", "handleReply"),
    /** The shard merges a report wherever it starts: {@code return true}. */
    NO_CURSOR_CHECK("hub.ledger.ReportMerger", "startsAtCursor"),
    /** The shard reclaims every slice of a partitioned store: {@code return reclaimable}. */
    NO_OVERSELL_LIMIT("hub.ledger.Grants", "limitOversell"),
    /** A claim closes before the other stores have released the key: {@code return false}. */
    NO_SETTLEMENT_WAIT("hub.ledger.Settlement", "isWaiting");

    private static final String PROJECT_PACKAGE = "com.valmere.escrow.";

    private final String className;
    private final String methodName;

    PlantedBug(String className, String methodName) {
        this.className = PROJECT_PACKAGE + className;
        this.methodName = methodName;
    }

    /** Returns {@link SeededRun#runSeed} on a private copy of the project's classes that has this bug. */
    LongConsumer loadBuggyRun() throws ReflectiveOperationException {
        Method runSeed = new Loader().loadClass(SeededRun.class.getName()).getMethod("runSeed", long.class);
        return seed -> {
            try {
                runSeed.invoke(null, seed);
            } catch (InvocationTargetException e) {
                throw new AssertionError(e.getCause().getMessage(), e.getCause());
            } catch (IllegalAccessException e) {
                throw new LinkageError("SeededRun.runSeed must be public", e);
            }
        };
    }

    private void emitPrologue(CodeBuilder code) {
        switch (this) {
            case NO_EPOCH_FENCE -> emitEpochOverride(code);
            case NO_CURSOR_CHECK -> code.iconst_1().ireturn();
            case NO_OVERSELL_LIMIT -> code.lload(code.parameterSlot(1)).lreturn();
            case NO_SETTLEMENT_WAIT -> code.iconst_0().ireturn();
        }
    }

    /** Emits {@code reply = reply.toBuilder().setEpoch(link.session.getEpoch()).build()}. */
    private void emitEpochOverride(CodeBuilder code) {
        ClassDesc reply = ClassDesc.of(Reply.class.getName());
        ClassDesc builder = reply.nested("Builder");
        ClassDesc session = ClassDesc.of(Session.class.getName());
        code.aload(code.parameterSlot(2))
                .invokevirtual(reply, "toBuilder", MethodTypeDesc.of(builder))
                .aload(code.parameterSlot(1))
                .getfield(ClassDesc.of(className).nested("ShardLink"), "session", session)
                .invokevirtual(session, "getEpoch", MethodTypeDesc.of(CD_long))
                .invokevirtual(builder, "setEpoch", MethodTypeDesc.of(builder, CD_long))
                .invokevirtual(builder, "build", MethodTypeDesc.of(reply))
                .astore(code.parameterSlot(2));
    }

    private byte[] rewriteClass(byte[] classFile) {
        ClassModel model = ClassFile.of().parse(classFile);
        Predicate<MethodModel> isTarget = method -> method.methodName().equalsString(methodName);
        if (model.methods().stream().noneMatch(isTarget)) {
            throw new LinkageError(className + " has no method " + methodName);
        }
        CodeTransform addPrologue = new CodeTransform() {
            @Override
            public void atStart(CodeBuilder code) {
                emitPrologue(code);
            }

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
                code.with(element);
            }
        };
        return ClassFile.of().transformClass(model, ClassTransform.transformingMethodBodies(isTarget, addPrologue));
    }

    private final class Loader extends ClassLoader {
        Loader() {
            super(PlantedBug.class.getClassLoader());
        }

        @Override
        protected Class<?> loadClass(String name, boolean shouldResolve) throws ClassNotFoundException {
            if (!name.startsWith(PROJECT_PACKAGE)) {
                return super.loadClass(name, shouldResolve);
            }
            synchronized (getClassLoadingLock(name)) {
                Class<?> loaded = findLoadedClass(name);
                return loaded == null ? findClass(name) : loaded;
            }
        }

        @Override
        protected Class<?> findClass(String name) throws ClassNotFoundException {
            try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
                if (input == null) {
                    throw new ClassNotFoundException(name);
                }
                byte[] classFile = name.equals(className) ? rewriteClass(input.readAllBytes()) : input.readAllBytes();
                return defineClass(name, classFile, 0, classFile.length);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
