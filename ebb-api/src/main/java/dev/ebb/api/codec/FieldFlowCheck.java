package dev.ebb.api.codec;

import dev.ebb.api.codec.FieldFlow.Assignment;
import dev.ebb.api.codec.FieldFlow.Branch;
import dev.ebb.api.codec.FieldFlow.Call;
import dev.ebb.api.codec.FieldFlow.Element;
import dev.ebb.api.codec.FieldFlow.Mark;
import dev.ebb.api.codec.FieldFlow.Read;
import dev.ebb.api.codec.FieldFlow.Step;
import dev.ebb.api.codec.FieldFlow.Value;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;

/**
 * Follows values through a class's bytecode, to find the fields that a decoded instance would get
 * wrong. Unlike {@link DerivedFieldCheck}, it refuses classes that release 0.4.0 has accepted, so
 * their codecs must still work.
 */
final class FieldFlowCheck {
  /** The parts of an {@link UnsupportedTypeException}. */
  record Refusal(String path, String problem, String remedy) {
    UnsupportedTypeException createException() {
      return new UnsupportedTypeException(path, problem, remedy);
    }
  }

  private static final Set<Class<?>> HASH_TYPES =
      Set.of(int.class, Integer.class, long.class, Long.class);

  /** {@code computeIfAbsent} and {@code putIfAbsent} fill caches. */
  private static final Pattern MUTATORS =
      Pattern.compile(
          "(add|offer|increment|decrement|accumulate|getAnd|compareAnd)\\w*|\\w+AndGet"
              + "|push|merge|compute|computeIfPresent|append|set|flip|put|putAll");

  /** These test their argument for null. */
  private static final Pattern NULL_TESTS =
      Pattern.compile("ofNullable|requireNonNullElse(Get)?|isNull|nonNull");

  private static final Pattern CLEARING_METHODS = Pattern.compile("clear|setLength|delete");

  /** By the JDK's convention, only the live iterators compare such a field. */
  private static final Pattern MODIFICATION_COUNTS =
      Pattern.compile(".*(mod|modification|mutation)Count");

  private final ClassCode code;
  private final List<Field> storedFields;
  private final List<Field> omittedFields;
  private final Lazy<List<FieldFlow>> flows;

  private FieldFlowCheck(Class<?> type, List<Field> storedFields) {
    this.storedFields = storedFields;
    code = new ClassCode(type);
    omittedFields = code.getFields().stream().filter(each -> !storedFields.contains(each)).toList();
    flows = new Lazy<>(() -> listFlows(type));
  }

  /** Returns why the {@code storedFields} do not describe an instance of {@code type}. */
  static Optional<Refusal> findRefusal(Class<?> type, List<Field> storedFields, String path) {
    var check = new FieldFlowCheck(type, storedFields);
    return check.code.getFields().stream()
        .flatMap(field -> check.checkField(field, path + "." + field.getName()).stream())
        .findFirst();
  }

  private Optional<Refusal> checkField(Field field, String path) {
    if (isContainer(field)
        && code.getFields().size() > 1
        && !field.getDeclaringClass().isRecord()
        && flows.get().stream().anyMatch(flow -> storesView(flow, field))) {
      return Optional.of(
          new Refusal(
              path,
              "it is a view of another field, and its copy would not follow that",
              "create the view in a method"));
    }
    if (storedFields.contains(field)) {
      return Optional.of(
              new Refusal(
                  path,
                  "it caches a hash code, which may differ between JVMs",
                  "make it transient, and compute it at its first use"))
          .filter(_ -> cachesHashCode(field));
    }
    return Optional.of(
            new Refusal(
                path,
                "it is transient, but a method updates it, and the update would be lost",
                "remove the modifier, or compute the field from the others at its first use"))
        .filter(_ -> losesUpdates(field));
  }

  /**
   * A private method counts only within its callers. Only constructors assign a record's fields.
   */
  private List<FieldFlow> listFlows(Class<?> type) {
    var methods = new ArrayList<>(code.getMethods());
    if (type.isRecord()) {
      methods.removeIf(method -> !method.methodName().equalsString(ConstantDescs.INIT_NAME));
    } else if (!omittedFields.isEmpty()) {
      Arrays.stream(type.getNestMembers())
          .filter(member -> !member.isAssignableFrom(type))
          .flatMap(member -> ClassCode.readMethods(member).stream())
          .filter(this::accessesOmittedField)
          .forEach(methods::add);
    }
    List<FieldFlow> all =
        methods.stream().map(method -> FlowInterpreter.interpretMethod(code, method)).toList();
    var entryFlows = new ArrayList<FieldFlow>();
    for (int index = 0; index < methods.size(); index++) {
      MethodModel method = methods.get(index);
      if (!method.flags().has(AccessFlag.PRIVATE)
          || all.stream().noneMatch(flow -> flow.calledMethods().contains(method))) {
        entryFlows.add(all.get(index));
      }
    }
    return entryFlows;
  }

  private boolean accessesOmittedField(MethodModel method) {
    return method.code().stream()
        .flatMap(CodeModel::elementStream)
        .anyMatch(
            element ->
                element instanceof FieldInstruction access
                    && code.findField(access).filter(omittedFields::contains).isPresent());
  }

  /**
   * One object in two fields is decoded as one only if they declare the same type. Only a
   * constructor shows a lasting view, and not if it chooses among its parameters.
   */
  private boolean storesView(FieldFlow flow, Field field) {
    if (!flow.isConstructor()) {
      return false;
    }
    boolean hasBranch = flow.streamSteps(Branch.class).findAny().isPresent();
    for (Field other : storedFields) {
      if (other.equals(field)) {
        continue;
      }
      var aliases = new ArrayList<Object>(List.of(other));
      flow.streamValues(other).forEach(value -> aliases.addAll(value.aliases()));
      boolean copiesAlias =
          !(storedFields.contains(field) && field.getGenericType().equals(other.getGenericType()));
      if (flow.streamValues(field)
          .filter(value -> !(hasBranch && value.sources().contains(Mark.PARAMETER)))
          .anyMatch(
              value ->
                  !Collections.disjoint(aliases, value.viewedAliases())
                      || (copiesAlias && !Collections.disjoint(aliases, value.aliases())))) {
        return true;
      }
    }
    return false;
  }

  /** A hash is data, such as a checksum or a bucket, unless {@code hashCode} reads only it. */
  private boolean cachesHashCode(Field field) {
    return HASH_TYPES.contains(field.getType())
        && storedFields.size() > 1
        && code.getMethods().stream()
            .filter(method -> method.methodName().equalsString("hashCode"))
            .limit(1)
            .map(method -> FlowInterpreter.interpretMethod(code, method))
            .anyMatch(
                flow ->
                    storedFields.stream().filter(flow::readsField).toList().equals(List.of(field)))
        && flows.get().stream()
            .flatMap(flow -> flow.streamValues(field))
            .anyMatch(value -> value.sources().contains(Mark.HASH_CODE));
  }

  private boolean losesUpdates(Field field) {
    return !MODIFICATION_COUNTS.matcher(field.getName()).matches()
        && flows.get().stream().anyMatch(flow -> updatesField(flow, field))
        && flows.get().stream().noneMatch(flow -> drainsField(flow, field))
        && flows.get().stream().anyMatch(flow -> readsEarlierValue(flow, field))
        && flows.get().stream().noneMatch(flow -> rebuildsField(flow, field));
  }

  /** The decoder runs the constructor without parameters. */
  private boolean updatesField(FieldFlow flow, Field field) {
    if (flow.isConstructor()) {
      return BuiltInType.isImmutableLeaf(field.getType())
          && flow.streamValues(field).anyMatch(value -> value.sources().contains(Mark.PARAMETER));
    }
    return flow.streamValues(field).anyMatch(value -> isUpdate(flow, field, value))
        || (holdsData(field) && mutatesField(flow, field));
  }

  private boolean isUpdate(FieldFlow flow, Field field, Value value) {
    if (field.getType().isArray() || value.aliases().contains(field)) {
      return false;
    }
    // Such a field records what the cache beside it was computed for.
    boolean guardsCache =
        omittedFields.stream()
            .filter(other -> flow.streamValues(other).findAny().isPresent())
            .anyMatch(other -> !holdsData(other) || rebuildsField(flow, other));
    return value.sources().contains(field)
        || (holdsData(field)
            && !guardsCache
            && (value.sources().contains(Mark.PARAMETER) || hasStoredSource(value)));
  }

  /** A {@code put} fills a cache if a lookup precedes it, and an array is a buffer. */
  private static boolean mutatesField(FieldFlow flow, Field field) {
    boolean isCache = field.getType().isArray();
    for (Call call : flow.streamSteps(Call.class).toList()) {
      boolean accumulates =
          call.arguments().sources().contains(field)
              && !call.arguments().aliases().contains(new Element(field));
      if (isMutation(call, field) && (accumulates || !isCache || !call.name().equals("put"))) {
        return true;
      }
      isCache |=
          call.receiver().aliases().contains(field) && call.name().matches("get|containsKey");
    }
    return false;
  }

  private static boolean isMutation(Call call, Field field) {
    Set<Object> aliases = call.receiver().aliases();
    return MUTATORS.matcher(call.name()).matches()
        && (aliases.contains(field) || aliases.contains(new Element(field)));
  }

  /** A method that uses the content of {@code field} and clears it shows a scratch buffer. */
  private static boolean drainsField(FieldFlow flow, Field field) {
    return Collections.frequency(flow.steps(), new Read(field)) > 1
        && flow.streamSteps(Call.class)
            .anyMatch(
                call ->
                    call.receiver().aliases().contains(field)
                        && CLEARING_METHODS.matcher(call.name()).matches());
  }

  /** Returns false for a method that overwrites or clears {@code field} first. */
  private static boolean readsEarlierValue(FieldFlow flow, Field field) {
    boolean isRead = false;
    for (Step step : flow.steps()) {
      isRead |= step.equals(new Read(field));
      if (step instanceof Assignment assignment && assignment.field().equals(field)) {
        break;
      }
      if (step instanceof Call call && call.receiver().aliases().contains(field)) {
        return field.getType().isArray()
            ? call.arguments().sources().contains(field) || !call.name().equals("put")
            : !CLEARING_METHODS.matcher(call.name()).matches();
      }
    }
    return isRead;
  }

  /** Finds a test of an omitted field, after which {@code field} is computed from stored ones. */
  private boolean rebuildsField(FieldFlow flow, Field field) {
    boolean isGuarded = false;
    boolean readsStoredField = false;
    for (Step step : flow.steps()) {
      switch (step) {
        case Branch(Value condition) -> isGuarded |= isGuard(condition);
        case Read(Field source) -> readsStoredField |= isGuarded && storedFields.contains(source);
        case Assignment(Field target, Value value) -> {
          boolean usesObject = hasStoredSource(value) || value.sources().contains(Mark.THIS);
          if (target.equals(field)
              && ((isGuarded && usesObject) || (readsStoredField && isRebuilt(value, field)))) {
            return true;
          }
        }
        case Call call -> {
          isGuarded |= NULL_TESTS.matcher(call.name()).matches() && isGuard(call.arguments());
          if (readsStoredField && isMutation(call, field) && isRebuilt(call.arguments(), field)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private boolean isGuard(Value condition) {
    return !condition.sources().contains(Mark.PARAMETER)
        && !Collections.disjoint(condition.sources(), omittedFields);
  }

  private boolean isRebuilt(Value value, Field field) {
    return !value.sources().contains(Mark.PARAMETER)
        && (hasStoredSource(value) || !value.sources().contains(field));
  }

  private boolean hasStoredSource(Value value) {
    return !Collections.disjoint(value.sources(), storedFields);
  }

  /** Any other type may be a service or a parser, which no codec could store. */
  private static boolean holdsData(Field field) {
    Class<?> type = field.getType();
    return BuiltInType.isImmutableLeaf(type)
        || BuiltInType.findType(type).isPresent()
        || isContainer(field)
        || type.isArray()
        || type.isRecord()
        || type == Optional.class
        || type.getPackageName().equals(AtomicReference.class.getPackageName());
  }

  private static boolean isContainer(Field field) {
    return Iterable.class.isAssignableFrom(field.getType())
        || Map.class.isAssignableFrom(field.getType());
  }
}
