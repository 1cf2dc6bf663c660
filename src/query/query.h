#pragma once

#include "catalog/catalog.h"
#include "sandbox/program.h"

// A query is a call of a service that no one has deployed. Its handler and reducer are in round.h. The function of
// each stage is data, which travels as the plan's arguments, and which every node turns into a Program without
// compiling. Safe from any thread.
namespace th::query {

// As a CallRequest names them. No deployed service can have this name.
inline constexpr std::string_view kService = "(sql)";
inline constexpr std::string_view kRoute = "POST /v1/query";

// What a query's request has as its `caller`: the tables that it may read, as the node that took its token knows them.
std::string spell_readable(const Rights& rights);

struct Question;
// Whether the caller may read the query's tables, which may have been dropped.
Result<> check_right(const Question& question, const Catalog& catalog);
Result<> check_right(const abi::Request& request, const Catalog& catalog);

// Of the function with these arguments.
Digest hash_of(std::string_view args);
// Whether a hash is that of a query's function, and not of an artifact.
bool is_query(const Digest& hash);
// The program of such a hash, from the arguments of its plan. Null unless they are sound.
std::shared_ptr<const Program> find_program(const Digest& hash, std::string_view args);

}  // namespace th::query
