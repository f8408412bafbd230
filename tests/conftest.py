"""Makes the tests independent of how they were started."""

import signal

# A script starts its background jobs with SIGINT ignored, and nohup ignores SIGHUP. The programs
# under test would inherit that, whereas a handler becomes the default action in a child.
for signal_number in (signal.SIGINT, signal.SIGHUP, signal.SIGTERM):
    if signal.getsignal(signal_number) == signal.SIG_IGN:
        signal.signal(signal_number, lambda *_: None)
