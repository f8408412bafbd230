#include "daemon/io/qdisc_drop_reader.h"

#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>

#include <system_error>

namespace suvi {
namespace {

bool HasEgressFilter(int device_index) try {
  // A dump has several responses, and so takes its own socket. That of an empty one has no tcmsg.
  const tcmsg request{.tcm_ifindex = device_index,
                      .tcm_parent = TC_H_MAKE(TC_H_CLSACT, TC_H_MIN_EGRESS)};
  return RouteSocket().SendRequest(RTM_GETTFILTER, NLM_F_DUMP, request).size() >= sizeof request;
} catch (const std::system_error&) {
  return false;
}

}  // namespace

std::optional<TransmitStatistics> QueryTransmitStatistics(RouteSocket& socket, int device_index) {
  std::optional<TransmitStatistics> statistics;
  try {
    const auto device = ReadAttribute<ifinfomsg, rtnl_link_stats64>(
        socket.SendRequest(RTM_GETLINK, 0, ifinfomsg{.ifi_index = device_index}), IFLA_STATS64);
    statistics = {.drop_count = device.tx_dropped,
                  .misaddressed_count = device.rx_otherhost_dropped,
                  .dequeued_count = 0};
    // Without NLM_F_ECHO, the kernel sends the answer only to its multicast group.
    const std::vector<std::byte> response = socket.SendRequest(
        RTM_GETQDISC, NLM_F_ECHO, tcmsg{.tcm_ifindex = device_index, .tcm_parent = TC_H_ROOT});
    const auto qdisc = ReadAttribute<tcmsg, tc_stats>(response, TCA_STATS);
    statistics->drop_count += qdisc.drops;
    statistics->queued_count = qdisc.qlen;
    statistics->dequeued_count = qdisc.packets;
    statistics->qdisc_handle = reinterpret_cast<const tcmsg*>(response.data())->tcm_handle;
  } catch (const std::system_error&) {
    // The device is gone, or has never been up and so has no qdisc.
  }
  return statistics;
}

std::optional<TransmitStatistics> QdiscDropReader::QueryStatistics() {
  std::optional<uint64_t> sent_count = ReadSentFrameCount(sent_counter_);
  if (sent_count && !is_owned_ && HasEgressFilter(device_index_)) {
    InvalidateSentFrameCounter(sent_counter_);
    sent_count.reset();
  }
  // A frame that is in dequeued_count but not yet in drop_count would be counted twice.
  const std::optional<TransmitStatistics> earlier_statistics =
      sent_count ? std::nullopt : QueryTransmitStatistics(socket_, device_index_);
  std::optional<TransmitStatistics> statistics = QueryTransmitStatistics(socket_, device_index_);
  if (!statistics) return std::nullopt;
  statistics->sent_count = sent_count;
  statistics->dequeued_count = earlier_statistics.value_or(TransmitStatistics()).dequeued_count;
  return statistics;
}

std::optional<TransmitStatistics> QdiscDropReader::PollStatistics(bool needs_update) {
  return query_.Poll(needs_update, [this] { return QueryStatistics(); }).value_or(std::nullopt);
}

TransmitStatistics QdiscDropReader::ReadStatistics() {
  query_.Discard();
  return QueryStatistics().value_or(
      TransmitStatistics{.sent_count = ReadSentFrameCount(sent_counter_)});
}

}  // namespace suvi
