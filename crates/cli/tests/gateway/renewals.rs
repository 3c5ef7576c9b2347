//! A resending that the gateway only looks up keeps its ids in use for a whole id window.

use vatrena_types::Day;

use crate::harness::Devnet;
use crate::hub::*;

async fn post_dated_message(devnet: &Devnet, index: usize, message: &str, date: Day) -> String {
    let message = message.replace(
        "<SttlmInf>",
        &format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt><SttlmInf>"),
    );
    let hub = Hub::open_connection(devnet, index).await;
    hub.post_message(&message).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_message_that_is_dated_before_the_horizon_renews_its_ids() {
    let mut devnet = Devnet::start_with_retention(2, 1);
    devnet.restart_with_options("--gateways");
    let first_date = devnet.get_today();
    let messages = [
        format_payment("T1", "5.00", false),
        format_return("R1", "T1", "1.00").replace(
            "<RtrdIntr",
            &format!("<OrgnlIntrBkSttlmDt>{first_date}</OrgnlIntrBkSttlmDt><RtrdIntr"),
        ),
    ];
    for _ in 0..3 {
        for (index, message) in messages.iter().enumerate() {
            let status = post_dated_message(&devnet, index, message, first_date).await;
            assert_eq!(status, "ACSC", "{message}");
        }
        devnet.advance_days_with_options(1, "--gateways");
    }
    let status = post_dated_message(&devnet, 0, &messages[0], devnet.get_today()).await;
    assert_eq!(status, "PDNG AM05");
    let log = devnet.run_command("log --transactions").assert_exit(0);
    for day_count in [1, 2] {
        // The line of each block has its time, and precedes its transactions.
        let time_prefix = format!(" {}T12:", first_date.add_days(day_count));
        let (_, rest) = log.stdout.split_once(&time_prefix).unwrap();
        let next_prefix = format!(" {}T12:", first_date.add_days(day_count + 1));
        let mut lines = rest.split_once(&next_prefix).unwrap().0.lines();
        let is_renewal = |line: &str| line.contains("duplicate") && line.contains("R1");
        assert!(lines.any(is_renewal), "day {day_count}: {log:#?}");
    }
}
