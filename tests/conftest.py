"""Makes the tests independent of how they were started, and spreads them over the workers."""

import signal

from xdist.scheduler import LoadScheduling

# A script starts its background jobs with SIGINT ignored, and nohup ignores SIGHUP. The programs
# under test would inherit that, whereas a handler becomes the default action in a child.
for signal_number in (signal.SIGINT, signal.SIGHUP, signal.SIGTERM):
    if signal.getsignal(signal_number) == signal.SIG_IGN:
        signal.signal(signal_number, lambda *_: None)


class SingleTestScheduling(LoadScheduling):
    """Queues only the two tests that a worker needs. The default sends dozens of consecutive ones,
    so that one worker runs all slow tests of a file while the others are idle."""

    def _send_tests(self, node, num):
        super()._send_tests(node, max(0, min(num, 2 - len(self.node2pending[node]))))


def pytest_collection_modifyitems(items):
    """Moves the long tests to the even indexes, because each worker first gets two tests."""
    long_items = [item for item in items if item.get_closest_marker("long_running")]
    items[:] = [item for item in items if item not in long_items]
    for index, item in enumerate(long_items):
        items.insert(2 * index, item)


def pytest_xdist_make_scheduler(config, log):
    return SingleTestScheduling(config, log)
