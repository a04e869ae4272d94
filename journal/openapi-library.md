# A library for the OpenAPI document

## Problem

The OpenAPI document came from our own code: a list of routes, 84 lines that lay out the document, and 113 lines that
derive JSON Schemas from records by reflection. The last part is plumbing that a library should provide.

## Options

| Option | Result |
| --- | --- |
| Our own reflection | 78 schemas. Creating the document took 0.1 s on a busy machine. It knew only records, enums, lists, maps and a few scalar types |
| victools `jsonschema-generator` 4.38 (chosen) | The same 78 schemas, compared as normalized JSON. Only the response of `/openapi.json` itself became `{}` instead of `{"type": "object"}`. It needs two jars of 230 KB and about 90 lines of configuration. Creating the document took 1.0 s in the same single run; a coordinator does that once |
| swagger-core, javalin-openapi | Not built. Both describe routes with annotations, which would replace the one list in `Operations` that a test compares with the server |

The library saves few lines, because our conventions still need code: JSpecify type annotations decide which fields are
required, and an event's JSON form merges two records. It removes the code that walks types, which is the part that a new
field type could break.
