//! Starts tasks at their scheduled times, however many are outstanding.

use std::sync::mpsc::channel;
use std::time::Duration;

use tokio::runtime::Runtime;

use crate::clock::RunClock;

/// The dispatcher sleeps at least this long, which bounds its wake-ups. The lag counts as latency.
const MIN_SLEEP: Duration = Duration::from_micros(250);

/// Spawns each of `tasks` at its time since the start, and returns once all have ended. It does not
/// sleep for a task that is due, so the timer's resolution does not limit the rate.
pub fn dispatch_tasks<Task: Future<Output = ()> + Send + 'static>(
    clock: &RunClock,
    runtime: &Runtime,
    tasks: impl Iterator<Item = (Duration, Task)>,
) {
    // Each task holds a sender, so the channel closes when the last one ends.
    let (task_token, completion) = channel::<()>();
    for (time, task) in tasks {
        let remaining = clock.get_remaining(time.as_secs_f64());
        if !remaining.is_zero() {
            std::thread::sleep(remaining.max(MIN_SLEEP));
        }
        let task_token = task_token.clone();
        runtime.spawn(async move {
            task.await;
            drop(task_token);
        });
    }
    drop(task_token);
    _ = completion.recv();
}
