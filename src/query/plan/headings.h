#pragma once

#include "query/plan/block.h"
#include "query/run/answer.h"

// The names and types of a statement's columns.
namespace th::query {

Oid oid_of(Type type);

// What PostgreSQL calls a column that has no alias.
std::string postgres_name_of(const Syntax& value);
// See Block::Output::declared.
Oid declared_type_of(const Syntax& value);

// It changes the output's term to one that overflows where the value does not fit its declared type.
Result<Heading> heading_of(Context& context, Block::Output& output);

// The type that a client is asked for.
Oid oid_of(Context& context, const Placeholders::Found& parameter);

}  // namespace th::query
