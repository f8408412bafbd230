#include "core/link/link_quality.h"

#include <array>

#include "base/ids.h"

namespace suvi {

void ComparePeerLosses(std::span<LinkQuality* const> peers) {
  if (peers.size() < 2) {
    for (LinkQuality* quality : peers) quality->SetPeerLossFraction(0);
    return;
  }
  std::array<double, kMaxLinksPerSwitch> buffer;
  const std::span fractions = std::span(buffer).first(peers.size());
  std::transform(peers.begin(), peers.end(), fractions.begin(),
                 [](const LinkQuality* quality) { return quality->GetLossFraction(); });
  std::sort(fractions.begin(), fractions.end());
  const size_t middle = (peers.size() - 2) / 2;
  for (LinkQuality* quality : peers) {
    const bool is_above_middle = quality->GetLossFraction() > fractions[middle];
    quality->SetPeerLossFraction(fractions[is_above_middle ? middle : middle + 1]);
  }
}

}  // namespace suvi
