// Keeps a command's output files from replacing its inputs or a stored result. Paths are compared
// through symbolic and hard links. Every function throws InputError.
#pragma once

#include <filesystem>
#include <span>
#include <string_view>

namespace suvi {

// `option` is the one that chose `output`, such as "--output-dir".
void RefuseToReplace(std::string_view option, const std::filesystem::path& output,
                     std::span<const std::filesystem::path> protected_paths);

// Throws if `output` is a file of any result directory.
void RefuseToReplaceResult(std::string_view option, const std::filesystem::path& output);

// Throws if a result in `output_directory` would replace one of `inputs`, or any flow file. It may
// replace an earlier result.
void CheckResultDirectory(const std::filesystem::path& output_directory,
                          std::span<const std::filesystem::path> inputs);

}  // namespace suvi
