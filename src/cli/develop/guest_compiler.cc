#include "cli/develop/guest_compiler.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <ranges>

#include "base/codec.h"
#include "cli/develop/narrow_longs.h"
#include "os/disk/local_files.h"
#include "os/disk/posix_files.h"
#include "os/process/child_process.h"

namespace th::develop {
namespace {

namespace fs = std::filesystem;
using Words = GuestCompiler::Words;

// Part of every key. Raise it when this file starts to make something else of the same flags and text.
constexpr std::string_view kRecipe = "3";

Words operator+(Words words, const Words& more) {
  words.insert(words.end(), more.begin(), more.end());
  return words;
}

fs::path beside(const fs::path& file, const char* suffix) { return file.string() + suffix; }

Result<Descriptor> create(const fs::path& file) {
  Descriptor descriptor(::open(file.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!descriptor) return system_failure("create", file, errno);
  return descriptor;
}

Result<> write_scratch(const fs::path& file, std::string_view content) {
  if (!(std::ofstream(file, std::ios::binary) << content).flush()) return system_failure("write", file, errno);
  return {};
}

std::unexpected<Error> not_compiled() {
  return fail(Code::bad_request, "compile_failed", "the service did not compile");
}

Result<> execute(Words command, ChildOptions options = {}) {
  const int status = await_child(TH_TRY(start_child(std::move(command), std::move(options))));
  if (status != 0) return not_compiled();
  return {};
}

// Messages are kept in colour, which only a terminal gets.
void show(std::string_view messages) {
  while (isatty(STDERR_FILENO) == 0 && messages.contains("\33[")) {
    const std::size_t colour = messages.find("\33[");
    fmt::print(stderr, "{}", messages.substr(0, colour));
    messages.remove_prefix(std::min(messages.find('m', colour), messages.size() - 1) + 1);
  }
  fmt::print(stderr, "{}", messages);
}

struct Kept {
  std::string output;
  std::string messages;
  std::string folder;  // As the messages name it.
  std::string sdk;
};

bool reads_more_than_its_text(std::string_view text) {
  return std::ranges::any_of(std::array{"__DATE__", "__TIME__", "__TIMESTAMP__", ".incbin"},
                             [&](std::string_view word) { return text.contains(word); });
}

// `clang -M` leaves out a leading "./".
std::string_view within(const fs::path& folder, std::string_view file) {
  std::string prefix = folder / "";
  while (prefix.starts_with("./")) prefix.erase(0, 2);
  return file.starts_with(prefix) ? file.substr(prefix.size()) : file;
}

// Keeps the folder out of __FILE__, and so out of the module.
std::string hiding(const fs::path& folder) { return fmt::format("-fmacro-prefix-map={}=", (folder / "").string()); }

Words sdk_header() { return {"-xc++-header", "/dev/null", "--include=tallyhost/service.h"}; }

}  // namespace

bool starts_with_sdk(std::string_view source) {
  for (const auto part : std::views::split(source, '\n')) {
    const std::string_view line(part.begin(), part.end());
    if (line.starts_with("#include <tallyhost/service.h>")) return true;
    const bool comment = line.starts_with("//") && !line.contains('\\');
    if (!comment && line.find_first_not_of(" \t\r") != std::string_view::npos) break;
  }
  return false;
}

std::vector<std::string> prerequisites(std::string_view rule) {
  const std::string lines =
      absl::StrReplaceAll(std::string(rule), {{"\\\n", "\n"}, {"\\ ", " "}, {"\\#", "#"}, {"$$", "$"}, {" ", "\n"}});
  Words files = absl::StrSplit(lines, '\n', absl::SkipEmpty());
  if (!files.empty()) files.erase(files.begin());
  return files;
}

Result<GuestCompiler> GuestCompiler::open(const fs::path& sdk, const Words& source_flags, const fs::path& scratch) {
  GuestCompiler compiler;
  compiler.sdk_ = sdk;
  compiler.header_->file = scratch / "sdk.pch";
  const fs::path bundled = sdk.parent_path() / "toolchain/bin";
  const fs::path tools = fs::exists(bundled / "clang++-19") ? bundled : fs::path();
  compiler.program_ = tools / "clang++-19";
  compiler.query_program_ = tools / "clang-query-19";

  const Descriptor version = TH_TRY(create(scratch / "version"));
  TH_TRY(execute({compiler.program_, "--version"}, {.output = version.get()}));
  compiler.version_ = TH_TRY(read_local_file(scratch / "version"));

  const std::string lines = TH_TRY(read_local_file(sdk / "flags.txt"));
  const Words flags = absl::StrSplit(lines, '\n', absl::SkipEmpty());
  compiler.compile_flags_ = compiler.link_flags_ = flags;
  compiler.source_flags_ = source_flags;
  std::erase_if(compiler.compile_flags_,
                [](const std::string& flag) { return flag.starts_with("-mexec-model") || flag.starts_with("-Wl,"); });
  return compiler;
}

Result<GuestCompiler::Outcome> GuestCompiler::run(const Words& arguments, const fs::path& output) const {
  const Words command =
      Words{program_, "-fcolor-diagnostics", "-isystem", sdk_ / "include", hiding(sdk_), "-o", output} + compile_flags_;
  const Descriptor errors = TH_TRY(create(beside(output, ".messages")));
  const Result<> compiled = execute(command + arguments, {.errors = errors.get()});
  const std::string messages = TH_TRY(read_local_file(beside(output, ".messages")));
  show(messages);
  if (!compiled) return std::unexpected(compiled.error());
  return Outcome{.output = TH_TRY(read_local_file(output)), .messages = messages};
}

// Nothing, if the files do not tell what the compiler would make.
std::optional<BuildKey> GuestCompiler::key_of(const Words& files, const fs::path& folder) const {
  BuildKey key;
  key.add(kRecipe).add(narrow_long_queries()).add(version_).add(absl::StrJoin(compile_flags_, "\n"));
  for (const std::string& file : files) {
    const Result<std::string> text = read_local_file(file);
    if (!text || reads_more_than_its_text(*text)) return std::nullopt;
    key.add(folder.empty() ? file : within(folder, within(sdk_, file))).add(*text);
  }
  return key;
}

// The compiler lists the files anew each time, since a new file may hide one that was read before.
Result<std::optional<BuildKey>> GuestCompiler::recall_or_make(const BuildCache& cache, const Words& input,
                                                              const fs::path& folder, const fs::path& output,
                                                              const std::function<Result<Outcome>()>& make) const {
  const Words files = prerequisites(TH_TRY(run(input + Words{"-w", "-M", "-MT", "x"}, beside(output, ".d"))).output);
  std::optional<BuildKey> key = key_of(files, folder);
  const std::string here = folder / "";
  const std::string sdk = sdk_ / "";
  const std::optional<Bytes> entry = key ? cache.recall(*key) : std::nullopt;
  if (const Result<Kept> kept = decode<Kept>(entry ? *entry : std::string_view())) {
    show(absl::StrReplaceAll(kept->messages, {{kept->folder, here}, {kept->sdk, sdk}}));
    TH_TRY(write_scratch(output, kept->output));
    return key;
  }
  Outcome made = TH_TRY(make());
  if (!key || key != key_of(files, folder)) return std::nullopt;  // A file may have been edited meanwhile.
  cache.keep(*key, encode(Kept{std::move(made.output), std::move(made.messages), here, sdk}));
  return key;
}

// A precompiled header names its files by their whole paths, so each copy of the SDK has its own.
Result<> GuestCompiler::precompile_sdk() const {
  const auto make = [&] {
    return run(sdk_header() + Words{"-fpch-instantiate-templates", "-fpch-codegen", "-Xclang=-fno-pch-timestamp"},
               header_->file);
  };
  std::call_once(header_->once,
                 [&] { header_->made = recall_or_make(BuildCache("headers"), sdk_header(), {}, header_->file, make); });
  if (!header_->made) return std::unexpected(header_->made.error());
  return {};
}

Result<> GuestCompiler::compile_common_code(const fs::path& output) const {
  TH_TRY(recall_or_make(BuildCache("objects"), sdk_header(), sdk_, output, [&] -> Result<Outcome> {
    TH_TRY(precompile_sdk());
    // A constructor that is called through a weak alias is not inlined.
    return run({"-Qunused-arguments", "-Xclang=-mno-constructor-aliases", "-c", header_->file}, output);
  }));
  return {};
}

Result<std::optional<BuildKey>> GuestCompiler::compile(const fs::path& source, const fs::path& output) const {
  const Words input = Words{source, hiding(source.parent_path())} + source_flags_;
  return recall_or_make(BuildCache("objects"), input, source.parent_path(), output, [&] -> Result<Outcome> {
    Words header;
    if (starts_with_sdk(TH_TRY(read_local_file(source)))) {
      TH_TRY(precompile_sdk());
      header = {"-include-pch", header_->file};
    }
    auto found = std::async(std::launch::async, [&] { return find_narrow_longs(source, header, output); });
    Outcome compiled = TH_TRY(run(input + header + Words{"-c"}, output));
    const std::string errors = TH_TRY(found.get());
    if (errors.empty()) return compiled;
    show(errors);
    return not_compiled();
  });
}

Result<std::string> GuestCompiler::find_narrow_longs(const fs::path& source, const Words& header,
                                                     const fs::path& output) const {
  const fs::path script = beside(output, ".query");
  TH_TRY(write_scratch(script, narrow_long_queries()));
  const Words flags = Words{"-w", "-isystem", sdk_ / "include"} + compile_flags_ + source_flags_ + header;
  const Descriptor matches = TH_TRY(create(beside(output, ".matches")));
  const int status = await_child(TH_TRY(start_child(Words{query_program_, "-f", script, source, "--"} + flags,
                                                    {.output = matches.get(), .errors = matches.get()})));
  const std::string printed = TH_TRY(read_local_file(beside(output, ".matches")));
  // It goes on after an error in the source, and may then miss a cast.
  if (status != 0 || (printed != "0 matches.\n" && errors_of_queries(printed).empty()))
    return fail(Code::internal, "check_failed", "{} could not check {}: {}", query_program_, source.string(), printed);
  return errors_of_queries(printed);
}

Result<> GuestCompiler::link(const Words& objects, const fs::path& output) const {
  return execute(Words{program_, "-Qunused-arguments", "-o", output} + link_flags_ + objects);
}

}  // namespace th::develop
