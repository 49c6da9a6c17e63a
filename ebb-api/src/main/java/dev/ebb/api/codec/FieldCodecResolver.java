package dev.ebb.api.codec;

import dev.ebb.api.codec.Schema.Aliased;
import dev.ebb.api.codec.Schema.Dynamic;
import dev.ebb.api.codec.Schema.Hidden;
import dev.ebb.api.codec.Schema.ListOf;
import dev.ebb.api.codec.Schema.MapOf;
import dev.ebb.api.codec.Schema.Member;
import dev.ebb.api.codec.Schema.NullableOf;
import dev.ebb.api.codec.Schema.ObjectOf;
import dev.ebb.api.codec.Schema.RecordOf;
import dev.ebb.api.codec.Schema.Reference;
import dev.ebb.api.codec.Schema.Scalar;
import dev.ebb.api.codec.Schema.UnionOf;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Derives the codec of any supported type from its fields, in which every reference may be null. It
 * checks all types and builds the schema at once, and compiles codecs at their first use.
 */
final class FieldCodecResolver {
  /** Stops a container that is its own element, and ever larger type arguments. */
  private static final int MAX_NAME_LENGTH = 1500;

  private static final Set<Class<?>> WRAPPER_CLASSES =
      Set.of(Optional.class, AtomicReference.class);

  /** The schema of a type, and its codec for the path of each use. */
  private record Derived(Schema schema, Function<String, Codec<Object>> codecsByPath) {
    static Derived of(Schema schema, Supplier<Codec<?>> factory) {
      var codec = new Lazy<>(factory);
      return new Derived(schema, _ -> FunctionCodec.eraseType(codec.get()));
    }
  }

  /** One use of a type. */
  private record Use(Schema schema, Supplier<Codec<Object>> codec) {}

  /** The codec of a root without objects, which needs no {@link ObjectTable}. */
  private record UnscopedCodec(Lazy<Codec<Object>> target, Schema schema)
      implements ForwardingCodec<Object> {
    @Override
    public Codec<Object> getTarget() {
      return target.get();
    }

    @Override
    public Schema getSchema() {
      return schema;
    }
  }

  private final ClassHints hints;
  private final Map<Class<?>, Codec<?>> customCodecs;
  private final DynamicClasses dynamicClasses;
  private final Map<ResolvedType, Derived> derivedTypes = new HashMap<>();
  private final Set<ResolvedType> visitedClasses = new HashSet<>();
  private boolean hasAtomicReferences;

  FieldCodecResolver(
      ClassHints hints, ClassLoader classLoader, Map<Class<?>, Codec<?>> customCodecs) {
    this.hints = hints;
    dynamicClasses = new DynamicClasses(hints, classLoader);
    this.customCodecs = customCodecs;
  }

  /**
   * Returns the codec of the values of {@code type} other than null.
   *
   * @throws UnsupportedTypeException with a field's path, which starts with {@code path}
   */
  Codec<Object> resolveCodec(Type type, String path) {
    return createRootCodec(resolveUse(ResolvedType.of(type), path));
  }

  Codec<Object> resolveNullableCodec(Class<?> type) {
    String path = type.getSimpleName();
    Codec<Object> codec = createRootCodec(resolveNullableUse(ResolvedType.of(type), path));
    // An untyped value cannot use custom codecs.
    return customCodecs.isEmpty()
        ? new SelfDescribingCodec(codec, resolveCodec(Object.class, path))
        : codec;
  }

  /** Returns whether any type so far has had an {@link AtomicReference}. */
  boolean hasAtomicReferences() {
    return hasAtomicReferences;
  }

  private Codec<Object> createRootCodec(Use root) {
    var codec = new Lazy<>(root.codec);
    var scope =
        new ObjectTable.Scope(
            (ForwardingCodec<Object>) codec::get, root::schema, hasAtomicReferences);
    return scope.isNeeded() ? scope : new UnscopedCodec(codec, root.schema);
  }

  private Use resolveUse(ResolvedType type, String path) {
    Codec<?> custom = customCodecs.get(type.rawClass());
    if (custom != null && !type.rawClass().isPrimitive()) {
      return new Use(custom.getSchema(), () -> FunctionCodec.eraseType(custom));
    }
    if (!visitedClasses.contains(type)) {
      // All uses of a container type need one codec, so that they can refer to the same object.
      Derived derived = deriveType(type, path);
      Derived first = derivedTypes.computeIfAbsent(type, _ -> derived);
      return new Use(derived.schema, () -> first.codecsByPath.apply(path));
    }
    Derived known = derivedTypes.get(type);
    if (known == null) {
      return new Use(new Reference(type.getName()), () -> createRecursiveCodec(type, path));
    }
    // Repeating the classes that contain others could make the schema exponentially large.
    return new Use(
        countClasses(known.schema) > 1 ? new Reference(type.getName()) : known.schema,
        () -> known.codecsByPath.apply(path));
  }

  private Use resolveNullableUse(ResolvedType type, String path) {
    Use use = resolveUse(type, path);
    return type.rawClass().isPrimitive()
        ? use
        : new Use(
            new NullableOf(use.schema),
            () -> FunctionCodec.eraseType(Codecs.ofNullable(use.codec.get())));
  }

  private Derived deriveType(ResolvedType type, String path) {
    if (path.length() + type.getName().length() > MAX_NAME_LENGTH) {
      throw new UnsupportedTypeException(path, "its type expands without a limit");
    }
    Class<?> rawClass = MethodType.methodType(type.rawClass()).wrap().returnType();
    BuiltInType builtIn = BuiltInType.findType(rawClass).orElse(null);
    if (builtIn != null) {
      return builtIn.isMutable()
          ? deriveObject(
              "", builtIn.schema(), () -> new ObjectCodec.ExactContent(rawClass, builtIn.codec()))
          : Derived.of(builtIn.schema(), builtIn::codec);
    }
    if (rawClass.isEnum()) {
      return deriveEnum(rawClass);
    }
    if (rawClass.isArray()) {
      return deriveArray(type, path);
    }
    if (WRAPPER_CLASSES.contains(rawClass)) {
      return deriveWrapper(type, path);
    }
    if (Collection.class.isAssignableFrom(rawClass) || Map.class.isAssignableFrom(rawClass)) {
      return deriveContainer(type, path);
    }
    if (dynamicClasses.findAdapter(rawClass).isPresent()
        || Set.of(Enum.class, Record.class, Iterable.class).contains(rawClass)
        || BuiltInType.ALL.stream().map(BuiltInType::type).anyMatch(rawClass::isAssignableFrom)) {
      return deriveDynamic(type);
    }
    return deriveClass(type, path);
  }

  private Derived deriveClass(ResolvedType type, String path) {
    Class<?> rawClass = type.rawClass();
    Optional<String> problem = ClassFields.findProblem(rawClass);
    if (problem.isPresent()) {
      throw new UnsupportedTypeException(path, problem.get());
    }

    List<ClassHints.Subtype> subtypes = listSubtypes(rawClass);
    if (subtypes.isEmpty() && isAbstract(rawClass)) {
      return deriveDynamic(type);
    }
    visitedClasses.add(type);
    return subtypes.isEmpty() ? deriveFields(type, path) : deriveUnion(type, subtypes, path);
  }

  private List<ClassHints.Subtype> listSubtypes(Class<?> type) {
    List<ClassHints.Subtype> declared = hints.listSubtypes(type);
    return !type.isSealed()
        ? declared
        : Arrays.stream(type.getPermittedSubclasses())
            .map(
                subclass ->
                    declared.stream()
                        .filter(subtype -> subtype.type() == subclass)
                        .findFirst()
                        .orElse(new ClassHints.Subtype(subclass, List.of())))
            .toList();
  }

  private Derived deriveUnion(ResolvedType type, List<ClassHints.Subtype> subtypes, String path) {
    var members = new ArrayList<Member>();
    var variants = new ArrayList<SealedCodec.Subtype>();
    if (!isAbstract(type.rawClass())) {
      Derived own = deriveFields(type, path);
      members.add(new Member(type.rawClass().getSimpleName(), own.schema));
      variants.add(
          new SealedCodec.Subtype(type.rawClass(), new Lazy<>(() -> own.codecsByPath.apply(path))));
    }
    for (ClassHints.Subtype subtype : subtypes) {
      String name = subtype.type().getSimpleName();
      Use use = resolveUse(type.resolveSubclass(subtype.type()), path + "(" + name + ")");
      members.add(new Member(name, addAliases(use.schema, subtype.aliases())));
      variants.add(new SealedCodec.Subtype(subtype.type(), new Lazy<>(use.codec)));
    }
    return new Derived(
        new UnionOf(type.getName(), List.copyOf(members)),
        usePath -> new SubclassCodec(usePath, variants));
  }

  private Derived deriveFields(ResolvedType type, String path) {
    Class<?> rawClass = type.rawClass();
    var classFields =
        new ClassFields(rawClass, field -> hints.storesTransientField(rawClass, field));
    classFields.checkDerivedFields(path);
    var members = new LinkedHashMap<String, Member>();
    var uses = new ArrayList<Use>();
    for (Field field : classFields.getFields()) {
      Use use = resolveNullableUse(type.resolveField(field), path + "." + field.getName());
      ClassHints.FieldHint hint = hints.describeField(rawClass, field);
      // A field may shadow an inherited one.
      String name =
          members.containsKey(hint.name())
              ? field.getDeclaringClass().getSimpleName() + "." + field.getName()
              : hint.name();
      members.put(
          name,
          new Member(
              name,
              addAliases(hint.isHidden() ? new Hidden(use.schema) : use.schema, hint.aliases())));
      uses.add(use);
    }
    List<Member> fields = List.copyOf(members.values());
    var schema =
        new RecordOf(
            type.getName(),
            FieldFlowCheck.findRefusal(rawClass, classFields.getFields(), path)
                .<List<Member>>map(refusal -> new RefusedFields(fields, refusal))
                .orElse(fields));
    Supplier<List<Codec<Object>>> codecs = () -> uses.stream().map(use -> use.codec.get()).toList();
    return rawClass.isRecord()
        ? Derived.of(schema, () -> classFields.compileRecordCodec(codecs.get()))
        : deriveObject(
            "", schema, () -> new PlainClassContent(rawClass, classFields, codecs.get()));
  }

  private Derived deriveEnum(Class<?> type) {
    var codec = new EnumCodec(type);
    Map<String, List<String>> aliasesByName =
        Arrays.stream(type.getFields())
            .filter(Field::isEnumConstant)
            .collect(
                Collectors.toMap(
                    Field::getName, field -> hints.describeField(type, field).aliases()));
    List<Member> constants =
        ((UnionOf) codec.getSchema())
            .variants().stream()
                .map(
                    constant ->
                        new Member(
                            constant.name(),
                            addAliases(
                                constant.schema(),
                                aliasesByName.getOrDefault(constant.name(), List.of()))))
                .toList();
    return Derived.of(new UnionOf(type.getName(), constants), () -> codec);
  }

  private Derived deriveArray(ResolvedType type, String path) {
    Class<?> rawClass = type.rawClass();
    if (rawClass == byte[].class) {
      return deriveObject(
          "",
          Scalar.BYTES,
          () -> new ObjectCodec.ExactContent(rawClass, FunctionCodec.eraseType(Codecs.BYTE_ARRAY)));
    }
    Use element = resolveNullableUse(type.getArgument(0), path + "[]");
    return deriveObject(
        "array",
        new ListOf(element.schema),
        () ->
            new ObjectCodec.ExactContent(
                rawClass, ArrayCodecs.createCodec(rawClass, element.codec.get())));
  }

  @SuppressWarnings("NullAway") // The codec of the content accepts null.
  private Derived deriveWrapper(ResolvedType type, String path) {
    Use content = resolveNullableUse(type.getArgument(0), path);
    ClassHints.Adapter adapter = dynamicClasses.findAdapter(type.rawClass()).orElseThrow();
    var codec =
        new Lazy<>(
            () ->
                FunctionCodec.ofPart(
                    content.codec.get(), adapter.toStored(), adapter.fromStored()));
    if (type.rawClass() != AtomicReference.class) {
      return Derived.of(content.schema, codec::get);
    }
    hasAtomicReferences = true;
    return new Derived(
        content.schema,
        usePath ->
            new FunctionCodec<>(
                (value, encoder) -> {
                  ObjectTable.of(encoder).requireSingleUse(value, usePath);
                  codec.get().encode(value, encoder);
                },
                decoder -> codec.get().decode(decoder)));
  }

  private Derived deriveContainer(ResolvedType type, String path) {
    Class<?> rawClass = type.rawClass();
    ResolvedType base = type.resolveJdkBase();
    Class<?> keyClass = base.getArgument(0).rawClass();
    ContainerContent.checkDeclaration(rawClass, base.rawClass(), keyClass, path);
    if (Map.class.isAssignableFrom(rawClass)) {
      Use key = resolveNullableUse(base.getArgument(0), path + "[key]");
      Use value = resolveNullableUse(base.getArgument(1), path + "[value]");
      return deriveObject(
          rawClass.getSimpleName(),
          new MapOf(key.schema, value.schema),
          () -> new ContainerContent(rawClass, keyClass, key.codec.get(), value.codec.get()));
    }
    Use element = resolveNullableUse(base.getArgument(0), path + "[]");
    return deriveObject(
        rawClass.getSimpleName(),
        new ListOf(element.schema),
        () -> new ContainerContent(rawClass, keyClass, element.codec.get(), null));
  }

  private Derived deriveObject(
      String container, Schema schema, Supplier<ObjectCodec.Content> factory) {
    // References need one content per type, also if threads race to compile it.
    var content = new AtomicReference<ObjectCodec.Content>();
    return new Derived(
        new ObjectOf(container, schema),
        path ->
            new ObjectCodec(
                path,
                content.updateAndGet(existing -> existing != null ? existing : factory.get()),
                dynamicClasses.createCodec(path)));
  }

  private Derived deriveDynamic(ResolvedType type) {
    return new Derived(new Dynamic(DeclaredType.of(type)), dynamicClasses::createCodec);
  }

  private Codec<Object> createRecursiveCodec(ResolvedType type, String path) {
    var target =
        new Lazy<>(() -> Objects.requireNonNull(derivedTypes.get(type)).codecsByPath.apply(path));
    return new FunctionCodec<>(
        (value, encoder) -> {
          ObjectTable.of(encoder).enterLevel(path);
          target.get().encode(value, encoder);
          ObjectTable.of(encoder).exitLevel();
        },
        decoder -> {
          ObjectTable.of(decoder).enterLevel(path);
          Object value = target.get().decode(decoder);
          ObjectTable.of(decoder).exitLevel();
          return value;
        });
  }

  private static long countClasses(Schema schema) {
    return schema
        .streamParts()
        .filter(
            part ->
                part instanceof Reference
                    || (part instanceof RecordOf record && !record.fields().isEmpty()))
        .count();
  }

  private static Schema addAliases(Schema schema, List<String> aliases) {
    return aliases.isEmpty() ? schema : new Aliased(schema, aliases);
  }

  private static boolean isAbstract(Class<?> type) {
    return Modifier.isAbstract(type.getModifiers());
  }
}
