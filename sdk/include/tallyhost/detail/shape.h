#pragma once

// Finds out which of row(), key() and partition() a stage has, and what it takes. A mistake in them is one compile
// error, which names the function and says what to write.

#include <span>
#include <string_view>
#include <tuple>
#include <type_traits>

#include "tallyhost/detail/input.h"
#include "tallyhost/fields.h"

namespace tallyhost {

// The Args of a route that takes none.
struct NoArgs {
  TH_FIELDS()
};

}  // namespace tallyhost

namespace tallyhost::detail {

template <class T>
constexpr std::string_view type_name() {
  if constexpr (requires { T::kStageName; }) return T::kStageName;
  constexpr std::string_view kSignature = __PRETTY_FUNCTION__;  // "... [T = name]"
  constexpr std::string_view kName = kSignature.substr(kSignature.find("T = ") + 4);
  constexpr std::string_view kAnonymous = "(anonymous namespace)::";
  return kName.substr(0, kName.size() - 1).substr(kName.starts_with(kAnonymous) ? kAnonymous.size() : 0);
}

template <class... T>
struct Types {
  static constexpr std::size_t kSize = sizeof...(T);
  // How many of them pass `test`, which is a lambda with one template parameter.
  static constexpr std::size_t count([[maybe_unused]] auto test) {
    return (0 + ... + (test.template operator()<T>() ? 1 : 0));
  }
  static constexpr std::size_t count([[maybe_unused]] InputKind kind) {
    return (0 + ... + (T::kInputKind == kind ? 1 : 0));
  }
};
template <class... T>
Types<std::remove_cvref_t<T>...> types_in(const std::tuple<T...>&);

template <class Record>
using MembersOf = decltype(types_in(std::declval<Record&>().th_fields()));

// The parameters of a function of (args, inputs..., Partial&), where `args` may be left out.
template <class First = NoArgs, class... Rest>
struct Parameters {
  using Arguments = std::remove_cvref_t<First>;
  static constexpr bool kHasArgs = !AnyInput<Arguments>;
  static constexpr bool kReadsArgs = kHasArgs && !std::is_same_v<Arguments, NoArgs>;

  template <class T>
  using IfInput = std::conditional_t<AnyInput<std::remove_cvref_t<T>>, std::tuple<T&>, std::tuple<>>;
  using Inputs = decltype(types_in(std::tuple_cat(std::declval<IfInput<First>>(), std::declval<IfInput<Rest>>()...)));

  template <class Partial>
  static constexpr bool kEndsWith =
      std::is_same_v<std::tuple_element_t<sizeof...(Rest), std::tuple<First, Rest...>>, Partial&>;
  static constexpr bool kHasOnlyInputsBetween = Inputs::kSize != 0 && Inputs::kSize + kHasArgs == sizeof...(Rest);
};
template <class... All>
Parameters<All...> parameters_of(void (*)(All...));

// Picks the overload of row() that takes an Input.
template <class Input, class Out>
Parameters<Input, Out> overload_for(void (*)(Input, Out));
template <class Input, class Out>
Parameters<Input, Out> overload_for(void (*)(const Input&, Out));
template <class Input, class Arguments, class Out>
Parameters<Arguments, Input, Out> overload_for(void (*)(Arguments, Input, Out));
template <class Input, class Arguments, class Out>
Parameters<Arguments, Input, Out> overload_for(void (*)(Arguments, const Input&, Out));

template <class Stage, class Input>
auto row_function_for() {
  if constexpr (requires { overload_for<Input>(&Stage::row); }) {
    return decltype(overload_for<Input>(&Stage::row)){};
  } else {
    return Parameters<>{};
  }
}
template <class Stage, class... Inputs>
Types<decltype(row_function_for<Stage, Inputs>())...> row_functions(std::tuple<Inputs...>*);

// A stage may use these names for other things too, so they count only for functions of an input.
template <class Stage>
concept HasPartition = requires { parameters_of(&Stage::partition); };
template <class Stage>
concept HasKey = decltype(parameters_of(&Stage::key))::Inputs::kSize != 0;
template <class Stage>
concept HasOneRow = decltype(parameters_of(&Stage::row))::Inputs::kSize != 0;
template <class Stage>
concept ListsRows = std::tuple_element_t<0, typename Stage::Inputs>::kInputKind == InputKind::row;

template <class Stage>
inline constexpr abi::Shape kShapeOf = HasPartition<Stage> ? abi::Shape::partition
                                       : HasKey<Stage>     ? abi::Shape::key
                                                           : abi::Shape::row;

constexpr std::string_view function_name(abi::Shape shape) {
  return shape == abi::Shape::row ? "::row()" : shape == abi::Shape::key ? "::key()" : "::partition()";
}

template <class Stage>
auto functions_of() {
  if constexpr (HasPartition<Stage>) {
    return Types<decltype(parameters_of(&Stage::partition))>{};
  } else if constexpr (HasKey<Stage>) {
    return Types<decltype(parameters_of(&Stage::key))>{};
  } else if constexpr (ListsRows<Stage>) {
    return decltype(row_functions<Stage>(static_cast<typename Stage::Inputs*>(nullptr))){};
  } else if constexpr (HasOneRow<Stage>) {
    return Types<decltype(parameters_of(&Stage::row))>{};
  } else {
    return Types<>{};
  }
}

// The Parameters of each function that reads rows. Only a stage of `row` has several.
template <class Stage>
using FunctionsOf = decltype(functions_of<Stage>());

template <class... Left, class... Right>
Types<Left..., Right...> operator+(Types<Left...>, Types<Right...>);
template <class... Functions>
auto inputs_of(Types<Functions...>) -> decltype((Types<>{} + ... + typename Functions::Inputs{}));
template <class Stage>
using InputsOf = decltype(inputs_of(FunctionsOf<Stage>{}));

template <class Stage>
inline constexpr bool kReadsArgs = FunctionsOf<Stage>::count([]<class Function> { return Function::kReadsArgs; }) != 0;

template <class Stage>
concept HasRowArgs = requires(const typename Stage::Args& args) { Stage::row_args(args); };
template <class Stage>
concept HasKeyArgs = requires(const typename Stage::Args& args) { Stage::key_args(args); };
template <class Stage>
concept HasPartitionArgs = requires(const typename Stage::Args& args) { Stage::partition_args(args); };

// What the hosts get of a call's arguments.
template <class Stage>
decltype(auto) shipped_args(const typename Stage::Args& args) {
  if constexpr (!kReadsArgs<Stage>) {
    return NoArgs{};
  } else if constexpr (kShapeOf<Stage> == abi::Shape::row && HasRowArgs<Stage>) {
    return Stage::row_args(args);
  } else if constexpr (kShapeOf<Stage> == abi::Shape::key && HasKeyArgs<Stage>) {
    return Stage::key_args(args);
  } else if constexpr (kShapeOf<Stage> == abi::Shape::partition && HasPartitionArgs<Stage>) {
    return Stage::partition_args(args);
  } else {
    return args;
  }
}
template <class Stage>
using ShippedArgs = std::remove_cvref_t<decltype(shipped_args<Stage>(std::declval<typename Stage::Args>()))>;

// The shipped arguments, as the first parameter of a function.
template <class Function, class Shipped>
[[gnu::always_inline]] inline decltype(auto) pass_args(const Shipped& args) {
  if constexpr (Ordered<typename Function::Arguments>) {
    return exactly<typename Function::Arguments>(args);
  } else {
    return args;
  }
}

template <class Stage, class Partial = typename Stage::Partial>
concept HasRank = requires(const typename Stage::Args& args, Partial& partial) {
  { Stage::rank(args, partial) } -> std::same_as<void>;
};

// Its reducer takes a Partial for each of the plan's windows.
template <class Stage, class Partial = typename Stage::Partial>
concept HasWindows = !requires(const typename Stage::Args& args, const Partial& all) {
  Stage::reduce(args, all);
} && requires(const typename Stage::Args& args, std::span<const Partial> windows) { Stage::reduce(args, windows); };

// Converts to every Row but these. Never called.
template <class... Listed>
struct OtherRow {
  template <AnyInput Input>
    requires(Input::kInputKind == InputKind::row && !(std::is_same_v<std::remove_cv_t<Input>, Listed> || ...))
  operator Input() const;
};
struct Anything {
  template <class T>
  operator const T&() const;
};

// Beside a stage, these make its own members of such names ambiguous, whatever they are.
struct Names {
  void row();
  void rank();
};
template <class Stage>
struct WithNames : std::conditional_t<std::is_final_v<Stage>, NoArgs, Stage>, Names {};
template <class Stage>
concept NamesRow = !requires { &WithNames<Stage>::row; };

template <class Stage, class... Given>
concept RankTakes = requires(Stage& stage, Given&... given) { stage.rank(given...); };
// Nothing derives from a final stage, so its rank() is found by its address, or by a call if it has none.
template <class Stage, class Args = typename Stage::Args, class Partial = typename Stage::Partial>
concept NamesRank = !requires { &WithNames<Stage>::rank; } || requires { &Stage::rank; } || RankTakes<Stage, Partial> ||
                    RankTakes<Stage, Args, Partial> || RankTakes<Stage, Partial, Args>;

template <class Returned, class... All>
Types<Returned, All...> signature_of(Returned (*)(All...));
template <class Returned, class Owner, class... All>
Types<Returned, All...> signature_of(Returned (Owner::*)(All...));
template <class Returned, class Owner, class... All>
Types<Returned, All...> signature_of(Returned (Owner::*)(All...) const);

// A stage of partition() may have a `rank` of its own, if that plainly cannot declare anything for a Partial.
template <class Stage, class Partial = typename Stage::Partial>
constexpr bool has_misdeclared_rank() {
  if constexpr (HasRank<Stage>) {
    return false;
  } else if constexpr (HasPartition<Stage> && requires { signature_of(&Stage::rank); }) {
    return decltype(signature_of(&Stage::rank))::count(
               []<class T> { return std::is_same_v<std::remove_pointer_t<std::remove_reference_t<T>>, Partial>; }) != 0;
  } else if constexpr (HasPartition<Stage> && requires { sizeof(Stage::rank); }) {
    return RankTakes<Stage, Partial> || RankTakes<Stage, typename Stage::Args, Partial>;
  } else {
    return NamesRank<Stage>;
  }
}

// Its row() of last resort is chosen only if none of the stage's fits, and not if several do.
template <class Stage>
struct WithLastResort : Stage {
  using Stage::row;
  static Names row(...);  // NOLINT(cert-dcl50-cpp)
};

// Whether an overload of row() would never be called.
template <class Stage, class... Listed>
constexpr bool has_unlisted_row(Types<Listed...> /*inputs*/) {
  struct AnyPartial {
    operator typename Stage::Partial &() const { __builtin_unreachable(); }
  };
  if constexpr (std::is_final_v<Stage> && !requires { &Stage::row; }) {
    return requires(OtherRow<Listed...> other) { Stage::row(other, AnyPartial{}); } ||
           requires(OtherRow<Listed...> other) { Stage::row(Anything{}, other, AnyPartial{}); };
  } else if constexpr (!NamesRow<Stage> || requires { &Stage::row; }) {
    return false;
  } else {
    return !requires(OtherRow<Listed...> other) {
      { WithLastResort<Stage>::row(other, AnyPartial{}) } -> std::same_as<Names>;
      { WithLastResort<Stage>::row(Anything{}, other, AnyPartial{}) } -> std::same_as<Names>;
    };
  }
}

template <class First, class... Rest>
constexpr bool have_one_type_of_key(Types<First, Rest...> /*groups*/) {
  return (std::is_same_v<typename First::HashedAs, typename Rest::HashedAs> && ...);
}

template <class Inputs>
constexpr bool reads_keys_to_look_up() {
  return Inputs::count([]<class Input> { return Input::kInputKind != InputKind::lookup && Input::kReadsKey; }) != 0;
}

template <class Stage, class Member, class Inputs = InputsOf<Stage>>
constexpr bool lacks_key_of() {
  if constexpr (requires { typename Member::PartitionKey; }) {
    const auto reads_key = []<class Input> { return Input::template kReadsKeyOfType<typename Member::PartitionKey>; };
    return Inputs::count(reads_key) == 0;
  }
  return false;
}

template <class Stage>
constexpr bool reads_keys_of_local_tops() {
  return MembersOf<typename Stage::Partial>::count([]<class Member> { return lacks_key_of<Stage, Member>(); }) == 0;
}

template <class Stage>
constexpr bool takes_shipped_args() {
  const bool has_own = kShapeOf<Stage> == abi::Shape::row   ? HasRowArgs<Stage>
                       : kShapeOf<Stage> == abi::Shape::key ? HasKeyArgs<Stage>
                                                            : HasPartitionArgs<Stage>;
  if (kReadsArgs<Stage> && !has_own && (HasRowArgs<Stage> || HasKeyArgs<Stage> || HasPartitionArgs<Stage>)) {
    return false;
  }
  return FunctionsOf<Stage>::count([]<class Function> {
           return Function::kHasArgs && !std::is_convertible_v<const ShippedArgs<Stage>&, typename Function::Arguments>;
         }) == 0;
}

template <class... Functions>
constexpr bool take_inputs(Types<Functions...> /*functions*/) {
  return (Functions::kHasOnlyInputsBetween && ...);
}
template <class Partial, class... Functions>
constexpr bool end_with(Types<Functions...> /*functions*/) {
  return (Functions::template kEndsWith<Partial> && ...);
}

// The compiler prints this with a message, and so names the stage.
template <class Stage>
inline constexpr bool kIsRight = false;

// Each of the checks below reports only the first mistake, and then returns nothing.
template <class Stage, class Inputs = InputsOf<Stage>>
auto check_row() {
  if constexpr (Inputs::count(InputKind::row) != Inputs::kSize) {
    static_assert(kIsRight<Stage>, "row() takes a Row<columns...>, which is one row, and needs no loop");
  } else if constexpr (Inputs::kSize != FunctionsOf<Stage>::kSize) {
    static_assert(kIsRight<Stage>,
                  "row() takes one Row. Write a row() for each table, or join tables by their partition key in key()");
  } else if constexpr (!takes_shipped_args<Stage>()) {
    static_assert(kIsRight<Stage>, "row() takes first the Args, or what a static row_args(const Args&) returns");
  } else {
    return true;
  }
}

template <class Stage, class Inputs = InputsOf<Stage>>
auto check_key() {
  if constexpr (Inputs::count(InputKind::group) != Inputs::kSize) {
    static_assert(kIsRight<Stage>,
                  "key() takes a Group<partition column, columns...> for each table, which has the rows of one key");
  } else if constexpr (!have_one_type_of_key(Inputs{})) {
    static_assert(kIsRight<Stage>,
                  "key() takes tables whose partition columns differ in type, so their rows do not lie together. "
                  "Write a row() for each table, and join them in reduce()");
  } else if constexpr (!takes_shipped_args<Stage>()) {
    static_assert(kIsRight<Stage>, "key() takes first the Args, or what a static key_args(const Args&) returns");
  } else {
    return true;
  }
}

template <class Stage, class Inputs = InputsOf<Stage>>
auto check_partition() {
  constexpr std::size_t kIterable = Inputs::count(InputKind::rows) + Inputs::count(InputKind::groups);
  constexpr std::size_t kLookups = Inputs::count(InputKind::lookup);
  if constexpr (kIterable > 1) {
    static_assert(kIsRight<Stage>,
                  "partition() takes only one Rows or Groups, since which rows of two inputs meet would depend on the "
                  "partitions. To join by the partition key, write key(Group<...>, Group<...>, Partial&). Otherwise "
                  "write a row(Row<...>, Partial&) for each input, and join them in reduce()");
  } else if constexpr (kIterable + kLookups != Inputs::kSize) {
    static_assert(kIsRight<Stage>,
                  "partition() takes Rows or Groups, and any Lookups. A function of a Row is called row(), and one of "
                  "a Group key()");
  } else if constexpr (kLookups != 0 && !reads_keys_to_look_up<Inputs>()) {
    static_assert(kIsRight<Stage>,
                  "a Lookup finds only keys from the PartitionColumn of another input, and partition() reads none. To "
                  "join by any other column, write a row() for each table, and join them in reduce()");
  } else if constexpr (!takes_shipped_args<Stage>()) {
    static_assert(kIsRight<Stage>,
                  "partition() takes first the Args, or what a static partition_args(const Args&) returns");
  } else {
    return true;
  }
}

template <class Stage, class Functions = FunctionsOf<Stage>, class Partial = typename Stage::Partial>
auto check_shape() {
  if constexpr (!Record<Partial>) {
    static_assert(kIsRight<Stage>, "list the members of this struct's Partial in TH_FIELDS(...)");
  } else if constexpr (HasPartition<Stage> + HasKey<Stage> + (HasOneRow<Stage> || ListsRows<Stage>) > 1) {
    static_assert(kIsRight<Stage>, "a stage has only one of row(), key() and partition()");
  } else if constexpr (has_unlisted_row<Stage>(InputsOf<Stage>{})) {
    static_assert(kIsRight<Stage>,
                  "row() is overloaded, so list the Row of each: `using Inputs = std::tuple<Row<...>, Row<...>>;`");
  } else if constexpr (Functions::kSize == 0) {
    static_assert(kIsRight<Stage>,
                  "a stage needs `static void row(Row<columns...> row, Partial& out)`, or one such key() or "
                  "partition(). It is static, returns nothing and is no template");
  } else if constexpr (ListsRows<Stage> && !take_inputs(Functions{})) {
    static_assert(kIsRight<Stage>, "each of the Inputs needs a `static void row(Row<columns...> row, Partial& out)`");
  } else if constexpr (!take_inputs(Functions{})) {
    static_assert(kIsRight<Stage>,
                  "row(), key() or partition() takes the Args if it needs them, one or more inputs, and the Partial");
  } else if constexpr (!end_with<Partial>(Functions{})) {
    static_assert(
        kIsRight<Stage>,
        "row(), key() or partition() takes its Partial by reference, as `Partial& out`: a copy would be lost");
  } else if constexpr (!reads_keys_of_local_tops<Stage>()) {
    static_assert(kIsRight<Stage>,
                  "a LocalTop takes only keys from a PartitionColumn, and this stage does not read it: add that column "
                  "to its input, or use Top");
  } else if constexpr (has_misdeclared_rank<Stage>()) {
    static_assert(kIsRight<Stage>, "write rank() as `static void rank(const Args& args, Partial& out)`");
  } else if constexpr (kShapeOf<Stage> == abi::Shape::row) {
    return check_row<Stage>();
  } else if constexpr (kShapeOf<Stage> == abi::Shape::key) {
    return check_key<Stage>();
  } else {
    return check_partition<Stage>();
  }
}

}  // namespace tallyhost::detail
