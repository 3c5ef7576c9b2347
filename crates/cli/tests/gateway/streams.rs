//! Each stream of the inbox has its own messages, and each message has its own `MsgId`.

use std::collections::BTreeSet;

use vatrena_gateway::hub_client::{IncomingMessage, find_element_text, format_answer};

use crate::hub::*;

/// More than a page.
const CREDIT_COUNT: usize = 3_000;

fn get_message_id(message: &IncomingMessage) -> &str {
    let id = find_element_text(&message.xml, "MsgId");
    id.or(find_element_text(&message.xml, "Id")).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_instant_payment_overtakes_the_credits_before_it() {
    let mut devnet = start_devnet();
    let mut debtor = Hub::open_connection(&devnet, 0).await;
    let creditor = Hub::open_connection(&devnet, 1).await;
    for index in 0..CREDIT_COUNT / 1_000 {
        let message = format_payments(&format!("B{index}-#"), 1_000, false);
        assert_eq!(debtor.post_message(&message).await, "ACSC");
    }
    let answer_payment = async {
        let page = (creditor.clone().read_page("stream=instant&wait_s=60")).await;
        assert!(
            page.len() == 1 && page[0].xml.contains("<TxId>T1<"),
            "{page:?}"
        );
        creditor
            .post_message(&format_answer("T1", BIC_A, None))
            .await
    };
    let payment = format_payment("T1", "1.00", true);
    let statuses = tokio::join!(debtor.post_message(&payment), answer_payment);
    assert_eq!(statuses, ("ACSC".into(), "ACSC".into()));
    assert_eq!(
        debtor.post_message(&format_recall("C1", "B0-7")).await,
        "ACTC"
    );
    let xml = format_return("R1", "B0-7", "0.01");
    assert_eq!(creditor.post_message(&xml).await, "ACSC");

    let messages = creditor.clone().read_all("").await;
    let ids = BTreeSet::from_iter(messages.iter().map(get_message_id));
    assert_eq!([messages.len(), ids.len()], [CREDIT_COUNT + 3; 2]);
    let find_message = |text| {
        messages
            .iter()
            .find(|message| message.xml.contains(text))
            .unwrap()
    };
    let (credit, payment) = (find_message("<TxId>B0-7<"), find_message("<TxId>T1<"));
    assert_eq!(credit.sender_message_id.as_deref(), Some("M-B0-"));
    assert!(messages.iter().all(|message| !message.is_reduced));
    for (text, original) in [("<CxlId>C1<", credit), ("<TxSts>ACSC<", payment)] {
        let original_id = find_element_text(&find_message(text).xml, "OrgnlMsgId");
        assert_eq!(original_id, Some(get_message_id(original)));
    }
    let replies = debtor.read_all("").await;
    let original_ids = replies
        .iter()
        .map(|reply| find_element_text(&reply.xml, "OrgnlMsgId"));
    assert!(
        original_ids.eq([Some("M-T1"), Some("M-B0-")]),
        "{replies:?}"
    );

    // After the restart, the messages come from the log.
    for is_restarted in [false, true] {
        if is_restarted {
            devnet.restart_with_options("--gateways");
        }
        let hub = Hub::open_connection(&devnet, 1).await;
        for (streams, kinds) in [
            ("instant", &[true][..]),
            ("ordinary", &[false]),
            ("ordinary,instant", &[true, false]),
        ] {
            let expected = messages
                .iter()
                .filter(|message| kinds.contains(&message.is_instant));
            let actual = hub.clone().read_all(&format!("stream={streams}")).await;
            assert!(actual.iter().eq(expected), "{streams}");
        }
        for streams in ["", "instant,", "bulk"] {
            let path = format!("/v1/messages?stream={streams}");
            let (status, text) = hub.client.send_request(&path, None).await.unwrap();
            assert!(
                status == 400 && text.contains("instant or ordinary"),
                "{text}"
            );
        }
    }
}
