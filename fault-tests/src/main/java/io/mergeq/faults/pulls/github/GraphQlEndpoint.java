package io.mergeq.faults.pulls.github;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import graphql.ExecutionResult;
import graphql.GraphQL;
import graphql.Scalars;
import graphql.schema.DataFetcher;
import graphql.schema.DataFetchingEnvironment;
import graphql.schema.GraphQLTypeUtil;
import graphql.schema.TypeResolver;
import graphql.schema.idl.FieldWiringEnvironment;
import graphql.schema.idl.InterfaceWiringEnvironment;
import graphql.schema.idl.RuntimeWiring;
import graphql.schema.idl.ScalarInfo;
import graphql.schema.idl.SchemaGenerator;
import graphql.schema.idl.SchemaParser;
import graphql.schema.idl.TypeDefinitionRegistry;
import graphql.schema.idl.UnionWiringEnvironment;
import graphql.schema.idl.WiringFactory;
import io.mergeq.codehost.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Executes queries with GitHub's GraphQL schema, from the npm package {@code @octokit/graphql-schema}. */
final class GraphQlEndpoint implements WiringFactory {
    private static final int MAX_PAGE_SIZE = 100;
    private static final TypeResolver TYPE_RESOLVER = environment -> {
        Map<String, Object> fields = Objects.requireNonNull(environment.getObject());
        return environment.getSchema().getObjectType(String.valueOf(fields.get("__typename")));
    };

    private final GraphQL executor;

    /** A field whose value depends on its arguments. Objects are maps, and connections are lists of all their nodes. */
    interface Field {
        @Nullable
        Object resolveValue(Map<String, Object> arguments);
    }

    /** The value of a field that the App may not read. GitHub returns null for it, beside an error of type FORBIDDEN. */
    static final Object FORBIDDEN = new Object();

    /** A query's result, and its cost: one point for every 100 connections that it read, and at least one. */
    record Response(ExecutionResult result, int points, List<List<Object>> forbiddenPaths) {}

    GraphQlEndpoint(Path schemaFile) throws IOException {
        // GitHub deprecates fields that their interfaces do not, which graphql-java refuses.
        String schema = Files.readString(schemaFile).replaceAll("@deprecated\\(\\s*reason: \".*\"\\s*\\)", "");
        TypeDefinitionRegistry types = new SchemaParser().parse(schema);
        RuntimeWiring.Builder wiring = RuntimeWiring.newRuntimeWiring().wiringFactory(this);
        types.scalars().keySet().stream()
                .filter(name -> !ScalarInfo.isGraphqlSpecifiedScalar(name))
                .forEach(name -> wiring.scalar(Scalars.GraphQLString.transform(scalar -> scalar.name(name))));
        executor = GraphQL.newGraphQL(new SchemaGenerator().makeExecutableSchema(types, wiring.build()))
                .build();
    }

    Response executeQuery(JsonNode request, Map<String, Object> root) {
        AtomicInteger connectionCount = new AtomicInteger();
        List<List<Object>> forbiddenPaths = new ArrayList<>();
        Map<String, Object> variables =
                Json.MAPPER.convertValue(request.path("variables"), new TypeReference<Map<String, Object>>() {});
        ExecutionResult result =
                executor.execute(input -> input.query(request.path("query").asText())
                        .variables(variables)
                        .root(root)
                        .graphQLContext(Map.of(AtomicInteger.class, connectionCount, FORBIDDEN, forbiddenPaths)));
        return new Response(result, Math.max(1, Math.round(connectionCount.get() / 100f)), forbiddenPaths);
    }

    @Override
    public boolean providesTypeResolver(InterfaceWiringEnvironment environment) {
        return true;
    }

    @Override
    public boolean providesTypeResolver(UnionWiringEnvironment environment) {
        return true;
    }

    @Override
    public TypeResolver getTypeResolver(InterfaceWiringEnvironment environment) {
        return TYPE_RESOLVER;
    }

    @Override
    public TypeResolver getTypeResolver(UnionWiringEnvironment environment) {
        return TYPE_RESOLVER;
    }

    @Override
    public DataFetcher<?> getDefaultDataFetcher(FieldWiringEnvironment environment) {
        return GraphQlEndpoint::fetchField;
    }

    private static @Nullable Object fetchField(DataFetchingEnvironment environment) {
        Map<String, Object> source = Objects.requireNonNull(environment.getSource());
        Object stored = source.get(environment.getField().getName());
        if (FORBIDDEN.equals(stored)) {
            Objects.requireNonNull(environment.getGraphQlContext().<List<List<Object>>>get(FORBIDDEN))
                    .add(environment.getExecutionStepInfo().getPath().toList());
            return null;
        }
        Object value = stored instanceof Field field ? field.resolveValue(environment.getArguments()) : stored;
        return value instanceof List<?> nodes
                        && !GraphQLTypeUtil.isList(GraphQLTypeUtil.unwrapNonNull(environment.getFieldType()))
                ? createPage(nodes, environment)
                : value;
    }

    private static Map<String, Object> createPage(List<?> nodes, DataFetchingEnvironment environment) {
        Objects.requireNonNull(environment.getGraphQlContext().<AtomicInteger>get(AtomicInteger.class))
                .incrementAndGet();
        int size = environment.getArgumentOrDefault("first", environment.getArgumentOrDefault("last", 0));
        if (size < 1 || size > MAX_PAGE_SIZE) {
            throw new IllegalArgumentException(
                    "first or last must be from 1 to " + MAX_PAGE_SIZE + ", but was " + size);
        }
        int start = environment.containsArgument("last")
                ? Math.max(0, nodes.size() - size)
                : Math.min(nodes.size(), Integer.parseInt(environment.getArgumentOrDefault("after", "0")));
        int end = Math.min(nodes.size(), start + size);
        List<?> page = nodes.subList(start, end);
        return Map.of(
                "nodes",
                page,
                "edges",
                page,
                "pageInfo",
                Map.of(
                        "hasPreviousPage",
                        start > 0,
                        "hasNextPage",
                        end < nodes.size(),
                        "endCursor",
                        Integer.toString(end)));
    }
}
