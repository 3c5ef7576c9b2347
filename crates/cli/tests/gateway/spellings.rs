//! No time, amount or code of a message is guessed.

use vatrena_gateway::hub_client::format_answer;

use crate::harness::Devnet;
use crate::hub::*;

/// Sets or removes `time_zone` of gateway 0, which must then be restarted.
pub fn set_time_zone(devnet: &Devnet, name: Option<&str>) {
    let mut config: toml::Table = devnet.read_file("gateway-0/client.toml").parse().unwrap();
    config.remove("time_zone");
    config.extend(name.map(|name| ("time_zone".to_owned(), name.into())));
    devnet.write_file("gateway-0/client.toml", config.to_string());
}

async fn assert_refused(hub: &Hub, message: String, expected: &str) {
    let (code, body) = (hub.client.send_request("/v1/messages", Some(message)).await).unwrap();
    assert!(code == 400 && body.contains(expected), "{code} {body}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_local_acceptance_time_needs_the_configured_zone() {
    let mut devnet = start_devnet();
    let an_hour_ago = jiff::Timestamp::now() - jiff::SignedDuration::from_hours(1);
    let time_in_tokyo = jiff::tz::offset(9).to_datetime(an_hour_ago);
    let message = format_payment("T1", "1.00", true).replace(
        "<ChrgBr>",
        &format!("<AccptncDtTm>{time_in_tokyo:.0}</AccptncDtTm><ChrgBr>"),
    );
    for (zone, expected) in [(None, "no offset"), (Some("UTC"), "in the future")] {
        set_time_zone(&devnet, zone);
        devnet.restart_with_options("--gateways");
        let hub = Hub::open_connection(&devnet, 0).await;
        assert_refused(&hub, message.clone(), expected).await;
    }
    set_time_zone(&devnet, Some("Asia/Tokyo"));
    devnet.restart_with_options("--gateways");
    let hub = Hub::open_connection(&devnet, 0).await;
    assert_eq!(hub.post_message(&message).await, "RJCT TM01");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_spelling_of_instant_is_refused_and_keeps_its_ids() {
    let devnet = start_devnet();
    let hub = Hub::open_connection(&devnet, 0).await;
    let format_message = |elements: &str| {
        let replacement = format!("{elements}</PmtTpInf>");
        format_payment("T1", "1.00", false).replace("</PmtTpInf>", &replacement)
    };
    for elements in [
        "<LclInstrm><Prtry>INST</Prtry></LclInstrm>",
        "<LclInstrm><Cd>inst</Cd></LclInstrm>",
        "<LclInstrm><Cd>INSTNT01</Cd></LclInstrm>",
        "<LclInstrm><Prtry>INSTTC01</Prtry></LclInstrm>",
        "<LclInstrm><Prtry>SCT Inst</Prtry></LclInstrm>",
        "<LclInstrm><Prtry>FDNA</Prtry></LclInstrm>",
        "<SvcLvl><Prtry>Instant</Prtry></SvcLvl>",
        "<CtgyPurp><Prtry>INST</Prtry></CtgyPurp>",
    ] {
        assert_refused(&hub, format_message(elements), "only a payment with").await;
    }
    let ordinary = format_message("<LclInstrm><Prtry>INSTALMENT</Prtry></LclInstrm>");
    assert_eq!(hub.post_message(&ordinary).await, "ACSC");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn amounts_are_delivered_with_the_decimals_of_their_currency() {
    let devnet = start_devnet();
    let mut debtor = Hub::open_connection(&devnet, 0).await;
    let mut creditor = Hub::open_connection(&devnet, 1).await;
    let payment = format_payment("T1", "+025.00000", false)
        .replace("<SttlmInf>", "<CtrlSum>25</CtrlSum><SttlmInf>")
        .replace(
            "<ChrgBr>",
            r#"<InstdAmt Ccy="JPY">4000.00</InstdAmt><ChrgBr>"#,
        );
    assert_eq!(debtor.post_message(&payment).await, "ACSC");
    let xml = creditor.wait_for_message("pacs.008", "T1").await;
    for expected in [
        ">25.00</IntrBkSttlmAmt>",
        ">25.00</CtrlSum>",
        ">4000</InstdAmt>",
    ] {
        assert!(xml.contains(expected), "{xml}");
    }
    let message = format_return("R1", "T1", "1.5");
    assert_eq!(creditor.post_message(&message).await, "ACSC");
    let xml = debtor.wait_for_message("pacs.004", "R1").await;
    assert!(xml.contains(">1.50</RtrdIntrBkSttlmAmt>"), "{xml}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_proprietary_rejection_reason_is_no_iso_code() {
    let devnet = start_devnet();
    let debtor = Hub::open_connection(&devnet, 0).await;
    let mut creditor = Hub::open_connection(&devnet, 1).await;
    let payment = format_payment("T1", "1.00", true);
    let answer =
        format_answer("T1", BIC_A, Some("AM05")).replace("<Cd>AM05</Cd>", "<Prtry>AM05</Prtry>");
    let (status, _) = tokio::join!(debtor.post_message(&payment), async {
        creditor.wait_for_message("pacs.008", "T1").await;
        creditor.post_message(&answer).await
    });
    assert_eq!(status, "RJCT NARR");
}
