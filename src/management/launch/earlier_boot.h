#pragma once

#include <filesystem>

namespace suvi {

// Records this boot in a fabric's directory, which may have outlasted another on disk. In that
// case it first discards the monotonic times that could lie in the future: those of leased drains,
// events and actions. Call it before the first switch of a boot starts.
void DiscardTimesOfEarlierBoot(const std::filesystem::path& directory);

}  // namespace suvi
