#pragma once

// TH_ROUTE("POST /top-merchants", TopMerchants) serves a struct that has:
//   Args                                          a struct with TH_FIELDS, filled from the path, query and JSON body
//   handle(const Request&, const Args&)           returns a Response, a Plan or a Decision
// and, if it reads rows itself, is a stage:
//   Partial                                       a struct of measures and tallies with TH_FIELDS
//   row(Row<...>, Partial&)                       runs for each row; or
//   key(Group<...>, ..., Partial&)                runs for each partition key; or
//   partition(Rows<...>, Partial&)                runs for each partition. Each of the three may take the Args first
//   reduce(const Args&, const Partial&)           returns a Response, or a Plan for another stage
//   rank(const Args&, Partial&)                   optional: declares how the tops rank, and how many keys they keep
//   row_args(const Args&), key_args, ...          optional: returns what that function gets in place of the Args
//   static constexpr Budget budget{...}           optional: caps above the cluster's defaults

#include <string_view>

#include "tallyhost/detail/arguments.h"
#include "tallyhost/detail/stage.h"

namespace tallyhost {

using abi::Budget;

inline Time accepted_at(const Request& request) { return detail::from_int<Time>(request.accepted_us); }

namespace detail {

struct RouteEntry {
  std::string_view method;
  std::string_view path;
  Budget budget;
  Decision (*handle)(const Request& request, std::string_view path);
  std::string_view stage = {};
};

template <class Route>
Decision handle_route(const Request& request, std::string_view path) {
  typename Route::Args args{};
  if (const Verdict wrong = read_arguments(request, path, args)) return bad_request(wrong->sentence());
  Decision decision = Route::handle(request, args);
  if constexpr (requires { typename Route::Partial; }) {
    Plan* const plan = std::get_if<Plan>(&decision);
    if (plan != nullptr && !plan->has_stage()) return std::move(*plan).template run<Route>(args);
  }
  return decision;
}

template <class Route>
constexpr auto route_entry(std::string_view pattern) {
  const std::size_t space = pattern.find(' ');
  RouteEntry entry{pattern.substr(0, space), pattern.substr(space + 1), {}, handle_route<Route>};
  if constexpr (requires { Route::budget; }) entry.budget = Route::budget;
  if constexpr (requires { typename Route::Partial; }) {
    if constexpr (decltype(check_stage<Route>())::value) entry.stage = type_name<Route>();
  }
  return entry;
}

}  // namespace detail
}  // namespace tallyhost

#define TH_JOIN_NOW(a, b) a##b
#define TH_JOIN(a, b) TH_JOIN_NOW(a, b)

#define TH_ROUTE(pattern, ...)                                                                                    \
  static_assert(std::string_view(pattern).find(" /") != std::string_view::npos, "write \"METHOD /path\"");        \
  static_assert(::tallyhost::detail::binds_only_path_values<typename __VA_ARGS__::Args>(pattern),                 \
                "a {name} in a path binds only a number, a bool, a time or a Slug, since a proxy may decode the " \
                "path: declare the member as a Slug, or take free text and lists from the query or the body");    \
  static const ::tallyhost::detail::Registered<::tallyhost::detail::RouteEntry> TH_JOIN(                          \
      th_route_, __COUNTER__)(::tallyhost::detail::route_entry<__VA_ARGS__>(pattern))
