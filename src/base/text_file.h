#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

namespace suvi {

inline constexpr size_t kMaxTextFileSize = size_t{4} << 30;

// Returns the content of a file or pipe, without a UTF-8 byte order mark. Throws InputError if it
// cannot be read, is UTF-16 or binary, or is longer than `max_size` bytes.
std::string ReadTextFile(const std::filesystem::path& path, size_t max_size = kMaxTextFileSize);

// Calls `visit` with the result of ReadTextFile. A large regular file is mapped, which takes
// neither a copy nor memory. If another process truncates it meanwhile, the text reads as zeros,
// and the result is an InputError. Only one thread at a time may call it.
void VisitTextFile(const std::filesystem::path& path, size_t max_size,
                   const std::function<void(std::string_view)>& visit);

// Creates or replaces the file at `path`. Throws OperationError if a write fails.
void WriteTextFile(const std::filesystem::path& path, std::string_view text);

// Like WriteTextFile, but a regular file keeps its content until the new one is on the disk. A
// symbolic link or a device, such as /dev/stdout, is written through.
void ReplaceTextFile(const std::filesystem::path& path, std::string_view text);

// Makes the file at `new_path` ready to be renamed to `path`: gives it the permissions of that
// file, if there is one, and flushes it to the disk. Throws OperationError if that fails.
void PrepareReplacement(const std::filesystem::path& new_path, const std::filesystem::path& path);

// Returns the line that holds text[offset].
size_t GetLineAt(std::string_view text, size_t offset);

// Throws an InputError with the text "<file_name>:<line>: <message>". Lines count from 1.
[[noreturn]] void ThrowFileError(std::string_view file_name, size_t line, std::string_view message);

}  // namespace suvi
