package com.valmere.escrow.simulation;

import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;

import com.valmere.escrow.protocol.wire.CountDifference;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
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
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A protocol rule that is removed by rewriting one production method as its class is loaded. */
enum PlantedBug {
    /** The store takes every reply for one of its current epoch. */
    NO_EPOCH_FENCE("store.link.HubLink", "handleReply"),
    /** The shard merges a report wherever it starts. */
    NO_CURSOR_CHECK("hub.ledger.session.ReportCursor", "isContinuedBy"),
    /** The shard enlarges slices regardless of the oversell limit. */
    NO_OVERSELL_LIMIT("hub.ledger.allocation.Grants", "getHeadroom"),
    /** A claim closes before the other stores have released the key. */
    NO_SETTLEMENT_WAIT("hub.ledger.settlement.Settlement", "isWaiting"),
    /** The store spends its whole slice in every mode. */
    STANDBY_SPENT_WHILE_CONNECTED("store.state.Coverage", "checkDebit"),
    /** The shard replaces the spent standby units at each reconnection. */
    STANDBY_RENEWED_BY_FLAP("hub.ledger.stock.StockMerger", "applySum"),
    /** The shard adds a count's gain to its period twice, and so locates twice as many units. */
    GAIN_APPLIED_TWICE("hub.ledger.stock.Periods", "addDifference"),
    /** The shard takes every open find for new stock, although unlocated stock covers it. */
    NO_FIND_CANCELLATION("hub.ledger.table.ItemSums", "getCancelledFound"),
    /** The shard publishes a found limit that is one unit too high. */
    FOUND_LIMIT_PLUS_ONE("hub.ledger.catalog.FoundLimitPublisher", "getLimit"),
    /** The store refuses a write-off of its record and all unlocated stock, as if one unit lay at another store. */
    WRITE_OFF_LIMIT_MINUS_ONE("store.state.WriteOffLimits", "checkExcess"),
    /** The store takes the balance for one unit higher, and so calls a missing unit held elsewhere. */
    WRITE_OFF_BALANCE_PLUS_ONE("store.state.WriteOffLimits", "checkExcess"),

    /** Each page of a statement after the first starts 1 s too late. */
    STATEMENT_PAGE_SKIPS_ENTRIES("hub.statements.StatementPage", "formatCursor"),

    /** The day totals count the booking of a pending line as another delivery. */
    TOTALS_COUNT_PENDING_LINES("protocol.totals.TillTotals", "isCounted"),

    /** The liabilities add no balance. */
    LIABILITIES_OMIT_VALUES("hub.statements.LiabilityReader$Sum", "addValue");

    private static final String PROJECT_PACKAGE = "com.valmere.escrow.";

    private final String className;
    private final String methodName;

    PlantedBug(String className, String methodName) {
        this.className = PROJECT_PACKAGE + className;
        this.methodName = methodName;
    }

    /** Returns {@link SeededRun#runSeed} on a private copy of the project's classes that has this bug. */
    LongConsumer loadBuggyRun() throws ReflectiveOperationException {
        Loader loader = new Loader();
        // Fails at once if the class or its method has been renamed.
        loader.loadClass(className);
        Method runSeed = loader.loadClass(SeededRun.class.getName()).getMethod("runSeed", long.class);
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

    private CodeTransform createTransform() {
        return switch (this) {
            case NO_EPOCH_FENCE -> prependCode(this::emitEpochOverride);
            case NO_CURSOR_CHECK -> prependCode(this::emitEndCheck);
            case NO_OVERSELL_LIMIT ->
                prependCode(code -> code.loadConstant((long) Integer.MAX_VALUE).lreturn());
            case NO_SETTLEMENT_WAIT -> prependCode(code -> code.iconst_0().ireturn());
            case STANDBY_SPENT_WHILE_CONNECTED ->
                replaceCall("isLive", code -> code.pop().iconst_0());
            case STANDBY_RENEWED_BY_FLAP -> prependCode(PlantedBug::emitStandbyRenewal);
            case GAIN_APPLIED_TWICE ->
                replaceCall(
                        "getGain",
                        code -> code.invokevirtual(
                                        ClassDesc.of(CountDifference.class.getName()),
                                        "getGain",
                                        MethodTypeDesc.of(CD_long))
                                .dup2()
                                .ladd());
            case NO_FIND_CANCELLATION -> prependCode(code -> code.lconst_0().lreturn());
            case FOUND_LIMIT_PLUS_ONE -> addToResult("add", 1);
            case WRITE_OFF_LIMIT_MINUS_ONE -> addToResult("getUnlocated", -1);
            case WRITE_OFF_BALANCE_PLUS_ONE -> addToResult("getBalance", 1);
            case STATEMENT_PAGE_SKIPS_ENTRIES -> addToResult("getRecordedAtMs", 1_000);
            case TOTALS_COUNT_PENDING_LINES ->
                prependCode(code -> code.iconst_1().ireturn());
            case LIABILITIES_OMIT_VALUES -> prependCode(CodeBuilder::return_);
        };
    }

    private static CodeTransform addToResult(String calleeName, long offset) {
        return (code, element) -> {
            code.with(element);
            if (element instanceof InvokeInstruction call && call.name().equalsString(calleeName)) {
                code.loadConstant(offset).ladd();
            }
        };
    }

    private static CodeTransform prependCode(Consumer<CodeBuilder> prologue) {
        return new CodeTransform() {
            @Override
            public void atStart(CodeBuilder code) {
                prologue.accept(code);
            }

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
                code.with(element);
            }
        };
    }

    private static CodeTransform replaceCall(String calleeName, Consumer<CodeBuilder> replacement) {
        return (code, element) -> {
            if (element instanceof InvokeInstruction call && call.name().equalsString(calleeName)) {
                replacement.accept(code);
            } else {
                code.with(element);
            }
        };
    }

    /** Emits {@code return PlantedLedgerCode.reachesCursor(report, position)}. */
    private void emitEndCheck(CodeBuilder code) {
        code.aload(code.parameterSlot(0))
                .aload(code.receiverSlot())
                .getfield(ClassDesc.of(className), "position", CD_long)
                .invokestatic(
                        ClassDesc.of(PROJECT_PACKAGE + "hub.ledger.PlantedLedgerCode"),
                        "reachesCursor",
                        MethodTypeDesc.of(CD_boolean, ClassDesc.of(Report.class.getName()), CD_long))
                .ireturn();
    }

    /** Emits {@code PlantedLedgerCode.renewStandby(item, session, sum)}. */
    private static void emitStandbyRenewal(CodeBuilder code) {
        List<ClassDesc> parameterTypes = Stream.of(
                        "hub.ledger.table.Item", "hub.ledger.session.Session", "protocol.KeySum")
                .map(name -> ClassDesc.of(PROJECT_PACKAGE + name))
                .toList();
        IntStream.range(0, parameterTypes.size()).map(code::parameterSlot).forEach(code::aload);
        code.invokestatic(
                ClassDesc.of(PROJECT_PACKAGE + "hub.ledger.PlantedLedgerCode"),
                "renewStandby",
                MethodTypeDesc.of(CD_void, parameterTypes));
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
        ClassModel model =
                ClassFile.of(ClassFile.DebugElementsOption.DROP_DEBUG).parse(classFile);
        Predicate<MethodModel> isTarget = method -> method.methodName().equalsString(methodName);
        if (model.methods().stream().noneMatch(isTarget)) {
            throw new LinkageError(className + " has no method " + methodName);
        }
        return ClassFile.of()
                .transformClass(model, ClassTransform.transformingMethodBodies(isTarget, createTransform()));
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
