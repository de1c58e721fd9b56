import itertools
import subprocess
import sys
from pathlib import Path

from chirpdb.parallel import in_parallel


def interrupt_at_every_step():
    """Raise KeyboardInterrupt at the first line that the caller's thread runs, then at the second, and so on."""
    for step in itertools.count():
        steps = itertools.count()

        def trace(frame, event, _, steps=steps, step=step):
            # Python ignores what a finalizer or a weak reference's callback raises.
            if event == "line" and "weakref" not in frame.f_code.co_filename and next(steps) == step:
                raise KeyboardInterrupt
            return trace

        try:
            sys.settrace(trace)
            in_parallel(lambda item: sum(range(20_000)), range(4), 2)
            sys.settrace(None)
        except (KeyboardInterrupt, RuntimeError):  # the second is a lock's complaint of the first
            continue
        return step


def test_no_interrupt_hangs_parallel_work():
    code = "import test_parallel; print(test_parallel.interrupt_at_every_step())"
    paths = f"import sys; sys.path[:0] = {[str(Path(__file__).parent), *sys.path]!r}; "
    done = subprocess.run([sys.executable, "-c", paths + code], capture_output=True, text=True, timeout=120)
    assert int(done.stdout) > 50, done.stderr
