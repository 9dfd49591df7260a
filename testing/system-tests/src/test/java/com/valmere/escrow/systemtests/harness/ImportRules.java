package com.valmere.escrow.systemtests.harness;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The rules of {@code allowed-imports.txt}, which describes its own syntax. */
public final class ImportRules {
    private static final Path FILE = Path.of("src/test/resources/allowed-imports.txt");
    private static final String PROJECT_PREFIX = "com.valmere.escrow.";

    private final Map<String, List<String>> patternsBySection = new LinkedHashMap<>();

    public ImportRules() throws IOException {
        List<String> patterns = new ArrayList<>();
        for (String word :
                Files.readString(FILE).replaceAll("(?m)^#.*", "").strip().split("\\s+", -1)) {
            if (word.endsWith(":")) {
                patterns = new ArrayList<>();
                patternsBySection.put(word.substring(0, word.length() - 1), patterns);
            } else {
                patterns.addAll(word.startsWith("@") ? patternsBySection.get(word) : List.of(word));
            }
        }
    }

    /** Returns each use of a class or a member that the section of the using class does not allow. */
    public List<String> findViolations(JavaClasses classes) {
        List<String> violations = new ArrayList<>();
        for (JavaClass origin : classes) {
            String name = getName(origin);
            patternsBySection.keySet().stream()
                    .filter(section -> name.startsWith(section + "."))
                    .max(Comparator.comparingInt(String::length))
                    .map(patternsBySection::get)
                    .ifPresent(patterns -> findForbiddenTargets(origin, patterns)
                            .forEach(target -> violations.add(name + " uses " + target)));
        }
        return violations.stream().distinct().sorted().toList();
    }

    private static Stream<String> findForbiddenTargets(JavaClass origin, List<String> patterns) {
        Stream<String> classNames = origin.getDirectDependenciesFromSelf().stream()
                .map(dependency -> dependency.getTargetClass().getBaseComponentType())
                .filter(target ->
                        !target.isPrimitive() && !target.getPackageName().equals(origin.getPackageName()))
                .map(ImportRules::getName)
                .distinct()
                .filter(name -> patterns.stream().noneMatch(pattern -> matches(pattern.split("#", 2)[0], name)));
        Stream<String> memberNames = origin.getAccessesFromSelf().stream()
                .map(access -> getName(access.getTargetOwner()) + "#" + access.getName())
                .distinct()
                .filter(member -> !isMemberAllowed(member, patterns));
        return Stream.concat(classNames, memberNames);
    }

    private static boolean isMemberAllowed(String member, List<String> patterns) {
        String ownerPrefix = member.substring(0, member.indexOf('#') + 1);
        List<String> ownerPatterns = patterns.stream()
                .filter(pattern -> pattern.startsWith(ownerPrefix))
                .toList();
        return ownerPatterns.isEmpty()
                ? patterns.stream().noneMatch(pattern -> pattern.startsWith("!") && matches(pattern, "!" + member))
                : ownerPatterns.stream().anyMatch(pattern -> matches(pattern, member));
    }

    private static boolean matches(String pattern, String name) {
        String[] parts = pattern.split("\\*", 2);
        return parts.length == 1 ? name.equals(pattern) : name.startsWith(parts[0]) && name.endsWith(parts[1]);
    }

    /** Returns the name of the top-level class, without the project's prefix. */
    private static String getName(JavaClass type) {
        return type.getName().replace(PROJECT_PREFIX, "").split("\\$", 2)[0];
    }
}
