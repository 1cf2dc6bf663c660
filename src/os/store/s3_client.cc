#include "os/store/s3_client.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <curl/curl.h>

#include <boost/property_tree/ini_parser.hpp>
#include <pugixml.hpp>
#include <thread>

#include "base/check.h"
#include "base/hash.h"
#include "os/store/external_store.h"

namespace th {
namespace {

constexpr long kConnectTimeoutS = 4;
constexpr long kLongestStallS = 20;

struct Credentials {
  std::string id;
  std::string secret;
  std::string token;
};

std::string setting(std::initializer_list<const char*> names, std::string otherwise = "") {
  for (const char* name : names) {
    const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets a variable.
    if (value != nullptr && *value != '\0') return value;
  }
  return otherwise;
}

// The file is read for each request, so that an agent can renew what a running node uses.
Result<Credentials> find_credentials() {
  Credentials found{setting({"AWS_ACCESS_KEY_ID"}), setting({"AWS_SECRET_ACCESS_KEY"}), setting({"AWS_SESSION_TOKEN"})};
  if (!found.id.empty() && !found.secret.empty()) return found;
  const std::string path = setting({"AWS_SHARED_CREDENTIALS_FILE"}, setting({"HOME"}) + "/.aws/credentials");
  const std::string name = setting({"AWS_PROFILE"}, "default");
  try {
    boost::property_tree::ptree file;
    boost::property_tree::read_ini(path, file);
    const auto& profile = file.get_child({name, '\n'});
    return Credentials{profile.get<std::string>("aws_access_key_id"), profile.get<std::string>("aws_secret_access_key"),
                       profile.get("aws_session_token", "")};
  } catch (const boost::property_tree::ptree_error&) {
    return fail(Code::io, "no_credentials",
                "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give {} the profile {}", path, name);
  }
}

std::string escape(const std::string& text) {
  const std::unique_ptr<char, void (*)(void*)> escaped(
      curl_easy_escape(nullptr, text.c_str(), static_cast<int>(text.size())), curl_free);
  return escaped.get();
}

// Debian's libcurl signs a URL as it is given, so this one is canonical already.
std::string target_of(const std::string& bucket, const S3Client::Request& request) {
  std::string target = fmt::format("/{}/{}", bucket, absl::StrReplaceAll(escape(request.key), {{"%2F", "/"}}));
  char mark = '?';
  for (const auto& [name, value] : request.query)
    target += fmt::format("{}{}={}", std::exchange(mark, '&'), name, escape(value));
  return target;
}

std::size_t append(const char* data, std::size_t /*one*/, std::size_t size, void* body) {
  static_cast<Bytes*>(body)->append(data, size);
  return size;
}

struct Progress {
  std::atomic<std::uint64_t>& total_bytes;
  curl_off_t counted_bytes = 0;
};

int count(void* data, curl_off_t /*to_receive*/, curl_off_t received, curl_off_t /*to_send*/, curl_off_t sent) {
  auto& progress = *static_cast<Progress*>(data);
  progress.total_bytes += received + sent - std::exchange(progress.counted_bytes, received + sent);
  return 0;
}

std::optional<std::uint64_t> size_behind_range(CURL* curl) {
  curl_header* range = nullptr;
  if (curl_easy_header(curl, "Content-Range", 0, CURLH_HEADER, -1, &range) != CURLHE_OK) return std::nullopt;
  const std::string text = range->value;
  std::uint64_t size_bytes = 0;
  return absl::SimpleAtoi(text.substr(text.rfind('/') + 1), &size_bytes) ? std::optional(size_bytes) : std::nullopt;
}

// Only the code is shown, since the rest may repeat the request's headers.
std::unexpected<Error> refusal(long status, const Bytes& body) {
  pugi::xml_document document;
  document.load_buffer(body.data(), body.size());
  const std::string_view name = document.child("Error").child_value("Code");
  Code code = Code::io;
  if (status == 404 && name != "NoSuchBucket" && name != "NoSuchUpload") code = Code::not_found;
  if (status == 416) code = Code::corrupt;  // The object is shorter than it must be.
  if (status == 409 || status == 412) code = Code::conflict;
  if (status == 200 || status == 429 || status >= 500 || name == "RequestTimeout") code = Code::unavailable;
  const bool is_elsewhere = status / 100 == 3 || name == "AuthorizationHeaderMalformed";
  return fail(code, status == 403 ? kS3Forbids : "s3", "S3 answers {}{}{}{}", status, name.empty() ? "" : " ", name,
              is_elsewhere    ? "; check AWS_REGION"
              : status == 403 ? "; check the credentials, their rights and the clock"
                              : "");
}

}  // namespace

Result<S3Client::Response> S3Client::send_once(const Request& request, CURL* curl) {
  const Credentials credentials = TH_TRY(find_credentials());
  const std::string region = setting({"AWS_REGION", "AWS_DEFAULT_REGION"}, "us-east-1");
  const std::string endpoint =
      setting({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}, fmt::format("https://s3.{}.amazonaws.com", region));
  const std::string_view method = request.method;

  std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers(nullptr, curl_slist_free_all);
  const auto add = [&](const std::string& line) { headers.reset(curl_slist_append(headers.release(), line.c_str())); };
  for (const std::string& line : request.headers) add(line);
  add("x-amz-content-sha256: " + to_hex(sha256(request.body)));
  if (!credentials.token.empty()) add("x-amz-security-token: " + credentials.token);

  Response response;
  curl_easy_reset(curl);
  const auto set = [curl](CURLoption option, auto value) {
    TH_CHECK(curl_easy_setopt(curl, option, value) == CURLE_OK);
  };
  if (method == "PUT" || method == "POST") {
    add("Content-Type: application/octet-stream");
    set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    set(CURLOPT_POSTFIELDS, request.body.empty() ? "" : &request.body.front());
  }
  set(CURLOPT_URL, (std::string(absl::StripSuffix(endpoint, "/")) + target_of(bucket_, request)).c_str());
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_DEFAULT_PROTOCOL, "https");
  set(CURLOPT_CUSTOMREQUEST, request.method);
  set(CURLOPT_NOBODY, method == "HEAD" ? 1L : 0L);
  set(CURLOPT_HTTPHEADER, headers.get());
  set(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", region).c_str());
  set(CURLOPT_USERNAME, credentials.id.c_str());
  set(CURLOPT_PASSWORD, credentials.secret.c_str());
  if (const std::string bundle = setting({"AWS_CA_BUNDLE"}); !bundle.empty()) set(CURLOPT_CAINFO, bundle.c_str());
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_CONNECTTIMEOUT, kConnectTimeoutS);
  set(CURLOPT_LOW_SPEED_LIMIT, 1L);
  set(CURLOPT_LOW_SPEED_TIME, kLongestStallS);
  set(CURLOPT_WRITEFUNCTION, append);
  set(CURLOPT_WRITEDATA, &response.body);
  // The library sends a request again by itself if a connection that it has kept breaks.
  int sendings = 0;
  set(
      CURLOPT_PREREQFUNCTION, +[](void* sent, char* /*peer*/, char* /*own*/, int /*peer_port*/, int /*own_port*/) {
        ++*static_cast<int*>(sent);
        return CURL_PREREQFUNC_OK;
      });
  set(CURLOPT_PREREQDATA, &sendings);
  Progress progress{moved_bytes_};
  set(CURLOPT_NOPROGRESS, 0L);
  set(CURLOPT_XFERINFOFUNCTION, count);
  set(CURLOPT_XFERINFODATA, &progress);
  const CURLcode outcome = curl_easy_perform(curl);
  long status = 0;
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &status);
  const std::optional<std::uint64_t> whole_bytes = status == 206 ? size_behind_range(curl) : std::nullopt;
  if (outcome != CURLE_OK && !(request.takes_part && whole_bytes && !response.body.empty()))
    return fail(Code::unavailable, "s3", "{}", curl_easy_strerror(outcome));
  answered_ = true;

  curl_off_t size_bytes = 0;
  curl_easy_getinfo(curl, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &size_bytes);
  // A POST may fail after its status has been sent.
  if (status / 100 != 2 || (method == "POST" && response.body.contains("<Error>")))
    return refusal(status, response.body);
  if (curl_header* etag = nullptr; curl_easy_header(curl, "ETag", 0, CURLH_HEADER, -1, &etag) == CURLHE_OK)
    response.etag = etag->value;
  if (curl_header* id = nullptr; curl_easy_header(curl, "x-amz-version-id", 0, CURLH_HEADER, -1, &id) == CURLHE_OK)
    has_met_versions_ = true;
  response.size_bytes = whole_bytes.value_or(size_bytes);
  response.is_range = whole_bytes.has_value();
  response.was_repeated = sendings > 1;
  return response;
}

Result<S3Client::Response> S3Client::send(const Request& request) {
  static const CURLcode kStarted = curl_global_init(CURL_GLOBAL_DEFAULT);
  TH_CHECK(kStarted == CURLE_OK);
  std::unique_lock lock(mutex_);
  if (idle_.empty()) idle_.emplace_back(curl_easy_init(), curl_easy_cleanup);
  Handle handle = std::move(idle_.back());
  idle_.pop_back();
  lock.unlock();

  Result<Response> response = send_once(request, handle.get());
  const auto give_up = std::chrono::steady_clock::now() + (answered_ && !request.is_ahead ? patience_ : 0s);
  for (Duration pause = 50ms; !response && response.error().retryable() && std::chrono::steady_clock::now() < give_up;
       pause = std::min<Duration>(2 * pause, 2s)) {
    std::this_thread::sleep_for(pause);
    response = send_once(request, handle.get());
    if (response) response->was_repeated = true;
  }
  lock.lock();
  idle_.push_back(std::move(handle));
  if (response) return response;
  const Error& cause = response.error();
  return fail(cause.retryable() ? Code::io : cause.code, cause.reason, "cannot {} {}: {}", request.method,
              url_of(request.key), cause.detail);
}

}  // namespace th
