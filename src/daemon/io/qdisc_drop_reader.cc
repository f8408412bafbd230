#include "daemon/io/qdisc_drop_reader.h"

#include <linux/membarrier.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <system_error>

namespace suvi {
namespace {

// A packet passes from the steering program to its qdisc, and from there to its ring, within RCU
// read-side sections. This call waits for a grace period, however long a processor is stalled.
void WaitForTransmissions() { syscall(SYS_membarrier, MEMBARRIER_CMD_GLOBAL, 0, 0); }

}  // namespace

std::optional<TransmitStatistics> QueryTransmitStatistics(RouteSocket& socket, int device_index) {
  std::optional<TransmitStatistics> statistics;
  try {
    const std::vector<std::byte> link =
        socket.SendRequest(RTM_GETLINK, 0, ifinfomsg{.ifi_index = device_index});
    const auto device = ReadAttribute<ifinfomsg, rtnl_link_stats64>(link, IFLA_STATS64);
    const auto xdp_mode = FindAttribute(
        FindAttribute(std::span(link).subspan(sizeof(ifinfomsg)), IFLA_XDP), IFLA_XDP_ATTACHED);
    statistics = {.device_drop_count = device.tx_dropped,
                  .read_count = device.tx_packets,
                  .read_size = device.tx_bytes,
                  .misaddressed_count = device.rx_otherhost_dropped,
                  .write_count = device.rx_packets,
                  .has_xdp_program = !xdp_mode.empty() && xdp_mode[0] != std::byte{0},
                  .dequeued_count = 0};
    // Without NLM_F_ECHO, the kernel sends the answer only to its multicast group.
    const std::vector<std::byte> response = socket.SendRequest(
        RTM_GETQDISC, NLM_F_ECHO, tcmsg{.tcm_ifindex = device_index, .tcm_parent = TC_H_ROOT});
    const auto qdisc = ReadAttribute<tcmsg, tc_stats>(response, TCA_STATS);
    statistics->qdisc_drop_count = qdisc.drops;
    statistics->queued_count = qdisc.qlen;
    statistics->dequeued_count = qdisc.packets;
  } catch (const std::system_error&) {
    // The device is gone, or has never been up and so has no qdisc.
  }
  return statistics;
}

std::optional<TransmitStatistics> QdiscDropReader::QueryStatistics(bool must_synchronize) {
  const std::optional<SentFrameCounts> sent_counts = ReadFrameCounter(counter_);
  if (must_synchronize) WaitForTransmissions();
  // A frame that is in dequeued_count but not yet in device_drop_count would be counted twice.
  const std::optional<TransmitStatistics> earlier_statistics =
      sent_counts ? std::nullopt : QueryTransmitStatistics(socket_, device_index_);
  std::optional<TransmitStatistics> statistics = QueryTransmitStatistics(socket_, device_index_);
  if (!statistics) return std::nullopt;
  if (must_synchronize) WaitForTransmissions();
  statistics->is_synchronized = must_synchronize;
  statistics->sent_counts = sent_counts;
  statistics->final_entered_count =
      ReadFrameCounter(counter_).value_or(SentFrameCounts()).GetEnteredCount();
  statistics->dequeued_count = earlier_statistics.value_or(TransmitStatistics()).dequeued_count;
  return statistics;
}

std::optional<TransmitStatistics> QdiscDropReader::PollStatistics(bool needs_update,
                                                                  bool must_synchronize) {
  return query_
      .Poll(needs_update, [this, must_synchronize] { return QueryStatistics(must_synchronize); })
      .value_or(std::nullopt);
}

TransmitStatistics QdiscDropReader::ReadStatistics() {
  query_.Discard();
  return QueryStatistics(/*must_synchronize=*/false)
      .value_or(TransmitStatistics{.sent_counts = ReadFrameCounter(counter_)});
}

}  // namespace suvi
