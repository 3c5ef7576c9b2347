//! Starts tasks at their scheduled times, however many are outstanding.

use std::pin::pin;
use std::time::Duration;

use futures_util::{FutureExt, Stream, StreamExt};
use tokio::sync::mpsc::channel;
use tokio::time::sleep;

use crate::clock::RunClock;

/// Spawns each of `tasks` on the current runtime at its time since the start, and returns once all have ended.
///
/// The timer's resolution of 1 ms bounds the wake-ups, and its lag counts as latency. A task that is due
/// needs no timer, so the resolution does not limit the rate.
pub async fn dispatch_tasks<Task: Future<Output = ()> + Send + 'static>(
    clock: &RunClock,
    tasks: impl Stream<Item = (Duration, Task)>,
) {
    // Each task holds a sender, so the channel closes when the last one ends.
    let (task_token, mut completion) = channel::<()>(1);
    let mut tasks = pin!(tasks);
    while let Some((time, task)) = tasks.next().await {
        let remaining = clock.get_remaining(time.as_secs_f64());
        if !remaining.is_zero() {
            sleep(remaining).await;
        }
        let task_token = task_token.clone();
        tokio::spawn(task.map(|()| drop(task_token)));
    }
    drop(task_token);
    completion.recv().await;
}
