#include "jobs.h"

#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <string>
#include <vector>

namespace th::parquet_text {
namespace {

bool receive_job(int socket, std::string& words) {
  std::uint64_t size_bytes = 0;
  std::array<int, 2> files{};
  iovec head{&size_bytes, sizeof size_bytes};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof files)> attached{};
  msghdr message{.msg_iov = &head, .msg_iovlen = 1, .msg_control = attached.data(), .msg_controllen = attached.size()};
  if (recvmsg(socket, &message, MSG_WAITALL) != sizeof size_bytes) return false;
  const cmsghdr* const rights = CMSG_FIRSTHDR(&message);
  if (rights == nullptr || rights->cmsg_len != CMSG_LEN(sizeof files)) return false;
  std::memcpy(files.data(), CMSG_DATA(rights), sizeof files);
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO}) {
    dup2(files[standard], standard);
    close(files[standard]);
  }
  std::clearerr(stdin);
  words.resize(size_bytes);
  return words.empty() || recv(socket, words.data(), words.size(), MSG_WAITALL) == std::ssize(words);
}

}  // namespace

bool serve_jobs(const std::function<bool(std::span<char*> arguments)>& run) {
  const int socket = dup(STDIN_FILENO);
  for (std::string words; receive_job(socket, words);) {
    std::vector<char*> arguments;
    for (std::size_t at = 0; at < words.size(); at += std::strlen(&words[at]) + 1) arguments.push_back(&words[at]);
    if (!run(arguments) || std::fflush(stdout) != 0) return false;
    // The job's files end here, and their numbers stay taken.
    for (const int standard : {STDIN_FILENO, STDOUT_FILENO}) dup2(STDERR_FILENO, standard);
    if (send(socket, "", 1, MSG_NOSIGNAL) != 1) return false;
  }
  return true;
}

}  // namespace th::parquet_text
