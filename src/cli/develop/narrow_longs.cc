#include "cli/develop/narrow_longs.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <set>

namespace th::develop {
namespace {

// The name to which a match is bound is its message.
constexpr std::string_view kQueries = R"query(
set output diag
set bind-root false
let Size hasCanonicalType(anyOf(asString("unsigned long"), asString("const unsigned long")))
let Long anyOf(Size, hasCanonicalType(anyOf(asString("long"), asString("const long"))))
let Int64 anyOf(asString("long long"), asString("const long long"))
let Int128 anyOf(asString("__int128"), asString("const __int128"))
let Unsigned64 anyOf(asString("unsigned long long"), asString("const unsigned long long"))
let Unsigned128 anyOf(asString("unsigned __int128"), asString("const unsigned __int128"))
let Signed64 hasCanonicalType(anyOf(Int64, Int128))
let Wide hasCanonicalType(anyOf(Int64, Int128, Unsigned64, Unsigned128))
let WideEnum hasCanonicalType(enumType(hasDeclaration(enumDecl(has(typeLoc(loc(qualType(Wide))))))))
let Converts castExpr(hasCastKind("CK_IntegralCast"), hasSourceExpression(hasType(qualType(anyOf(Wide, WideEnum)))))
let Cuts explicitCastExpr(hasType(qualType(Long)), anyOf(Converts, has(implicitCastExpr(Converts))))
let SignedLong hasCanonicalType(anyOf(asString("long"), asString("const long")))
let Unsigned32 hasCanonicalType(anyOf(asString("unsigned int"), asString("const unsigned int")))
let Turns castExpr(hasCastKind("CK_IntegralCast"), hasSourceExpression(hasType(qualType(Unsigned32))))
let CutsSign explicitCastExpr(hasType(qualType(SignedLong)), anyOf(Turns, has(implicitCastExpr(Turns))))
let Measures callExpr(callee(functionDecl(isExpansionInSystemHeader(), matchesName("::(size|length|capacity|count|strlen|r?find[a-z_]*)$"), unless(matchesName("::chrono::")))))
let Plain ignoringParenImpCasts(expr(anyOf(Measures, integerLiteral())))
let Starts hasInitializer(expr(anyOf(Plain, ignoringParenImpCasts(binaryOperator(hasOperatorName("-"), hasLHS(Plain), hasRHS(Plain))))))
let Counter declRefExpr(to(varDecl(Starts, hasParent(declStmt(hasSingleDecl(anything()), hasParent(forStmt(hasIncrement(unaryOperator()))))))))
let SizeEnum hasCanonicalType(enumType(hasDeclaration(enumDecl(has(typeLoc(loc(qualType(anyOf(Size, Unsigned32)))))))))
let Small ignoringParenImpCasts(expr(anyOf(Measures, Counter, unaryExprOrTypeTraitExpr(), integerLiteral())))
let OfSmall ignoringParenImpCasts(binaryOperator(hasAnyOperatorName("+", "-", "/"), hasLHS(Small), hasRHS(Small)))
let Rest ignoringParenImpCasts(binaryOperator(hasOperatorName("%"), hasRHS(Small)))
let TurnsSize castExpr(hasCastKind("CK_IntegralCast"), hasSourceExpression(expr(hasType(qualType(anyOf(Size, SizeEnum))), unless(anyOf(Small, OfSmall, Rest)))))
let CutsSize explicitCastExpr(hasType(qualType(SignedLong)), anyOf(TurnsSize, has(implicitCastExpr(TurnsSize))))
let Limits callExpr(callee(cxxMethodDecl(hasAnyName("min", "max", "lowest"), ofClass(hasName("::std::numeric_limits")))))
let Macros anyOf(isExpandedFromMacro("LONG_MAX"), isExpandedFromMacro("LONG_MIN"), isExpandedFromMacro("ULONG_MAX"), isExpandedFromMacro("SIZE_MAX"), isExpandedFromMacro("PTRDIFF_MAX"), isExpandedFromMacro("PTRDIFF_MIN"))
let Masks unaryOperator(hasOperatorName("~"), hasType(qualType(Size)))
let Extreme expr(hasType(qualType(Long)), anyOf(Limits, Macros, Masks))
let Orders binaryOperator(hasAnyOperatorName("<", "<=", ">", ">="))
let WidensExtreme implicitCastExpr(hasCastKind("CK_IntegralCast"), hasType(qualType(Wide)), hasSourceExpression(ignoringParenImpCasts(Extreme)), unless(hasParent(Orders)), unless(hasParent(explicitCastExpr())))
let Scans declRefExpr(to(functionDecl(isExternC(), matchesName("scanf$"))))
let Signed ignoringParenImpCasts(expr(hasType(hasCanonicalType(isSignedInteger())), unless(integerLiteral())))
let Mixes binaryOperator(hasAnyOperatorName("+", "*"), hasEitherOperand(Signed))
let MayWrap expr(hasType(qualType(Size)), anyOf(Mixes, binaryOperator(hasOperatorName("-")), unaryOperator(hasOperatorName("-"))))
let Finds cxxMemberCallExpr(hasType(qualType(Size)), callee(cxxMethodDecl(isExpansionInSystemHeader(), matchesName("::r?find[a-z_]*$"))))
let Npos anyOf(declRefExpr(to(varDecl(hasName("npos")))), memberExpr(member(hasName("npos"))))
let MayBeNpos expr(hasType(qualType(Size)), anyOf(Finds, Npos))
let Widens castExpr(hasType(qualType(Signed64)), has(expr(ignoringParens(MayWrap))))
let WidensNpos castExpr(hasCastKind("CK_IntegralCast"), hasType(qualType(Signed64)), hasSourceExpression(ignoringParenImpCasts(MayBeNpos)))
let Literal1 ignoringParenCasts(expr(integerLiteral(equals(1))))
let One expr(anyOf(Literal1, ignoringParenCasts(initListExpr(hasInit(0, Literal1)))))
let Below31 hasRHS(ignoringParenImpCasts(integerLiteral(unless(equals(31)))))
let PowerOfTwo binaryOperator(hasLHS(One), anyOf(hasType(qualType(Size)), Below31))
let Hashes forCallable(cxxMethodDecl(hasOverloadedOperatorName("()"), returns(qualType(Size)), unless(ofClass(isLambda()))))
let Shifts binaryOperator(hasAnyOperatorName("<<", "<<="), hasType(qualType(Long)), unless(PowerOfTwo), unless(Hashes))
let Cut expr(anyOf(Cuts, CutsSign, CutsSize)).bind("a long or size_t has 32 bits here, so this cast can cut its number; leave it out, write exact_cast<T>(x), or cast to std::uint32_t to keep the low bits")
let Scan Scans.bind("scanf cuts a number that does not fit, and a long has 32 bits here; use std::from_chars or strtoll")
let Widen Widens.bind("a size_t has 32 bits here, so a negative result would become about 4 billion; make its operands signed first, as with std::ssize(x)")
let WidenNpos WidensNpos.bind("a size_t has 32 bits here, so npos would become about 4 billion, and not -1; keep it in a size_t, and compare that with npos")
let Shift Shifts.bind("a long or size_t has 32 bits here, so this shift can push bits out; shift a std::int64_t, or a std::uint32_t to keep the low bits")
let WidenExtreme WidensExtreme.bind("a long or size_t has 32 bits here, so this limit or mask would leave out the upper half; use that of a std::int64_t or std::uint64_t, such as INT64_MAX")
match expr(anyOf(Cut, Scan, Widen, WidenNpos, Shift, WidenExtreme), unless(isExpansionInSystemHeader()))
)query";
constexpr const char* kNoteEnd = "\" binds here";

}  // namespace

std::string_view narrow_long_queries() { return kQueries; }

// Each use of a template is a match of its own.
std::string errors_of_queries(const std::string& printed) {
  std::string errors;
  std::set<std::string> seen;
  const std::vector<std::string> matches = absl::StrSplit(printed, "\nMatch #");
  for (const std::string& match : matches) {
    const std::size_t start = match.find("\n\n");
    if (!match.contains(kNoteEnd) || start == std::string::npos) continue;
    const std::size_t end = match.rfind('\n', match.size() - 2);
    const std::string note = match.substr(start + 2, match.ends_with(".\n") ? end - start - 1 : std::string::npos);
    const std::string error = absl::StrReplaceAll(note, {{"note: \"", "error: "}, {kNoteEnd, ""}});
    if (seen.insert(error).second) errors += error;
  }
  return errors;
}

}  // namespace th::develop
