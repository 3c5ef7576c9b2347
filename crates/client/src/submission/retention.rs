//! On a network that forgets ids, some answers say nothing about the submitted payment.

use vatrena_types::{IdRetention, Operation, Outcome, SettlementReceipt, Transaction};

use crate::{Settled, SubmitError};

/// Returns why `result`, which was obtained by the Unix time `latest_ms`, is not the final outcome
/// of `submitted`, or `None` if it is what it appears to be.
pub(super) fn explain_inconclusive_result(
    retention: IdRetention,
    submitted: &Transaction,
    result: Result<&Settled, &SubmitError>,
    latest_ms: u64,
) -> Option<String> {
    let date_error = retention.check_transaction(submitted, latest_ms).err();
    let (body, date) = (submitted.get_body(), submitted.get_business_date());
    // An earlier use of the id, which a later one hides, may be this payment.
    let may_hide_payment = |receipt: &SettlementReceipt| {
        let other = receipt.transaction.get_body();
        let is_paid = receipt.proof.outcome == Outcome::Settled
            && (other.payer, other.operation) == (body.payer, body.operation);
        body.operation != Operation::ReserveId
            && !is_paid
            && retention.may_hide_use(&receipt.transaction, date)
    };
    let is_conclusive = match result {
        Ok(settled) => {
            !settled.is_other_transaction
                || retention.is_conflict_final(&settled.receipt, date)
                    && !may_hide_payment(&settled.receipt)
        }
        Err(SubmitError::NoEffect { .. } | SubmitError::IdUsed) => date_error.is_none(),
        Err(_) => true,
    };
    (!is_conclusive).then(|| match date_error {
        Some(error) => error.to_string(),
        None => {
            "the receipt is of a payment with its id whose business date is too late to decide it"
                .to_owned()
        }
    })
}

#[cfg(test)]
mod tests {
    use vatrena_types::{Day, PaymentDetails, testing::TestNetwork};

    use super::*;

    #[test]
    fn an_absence_is_no_answer_once_the_id_may_be_forgotten() {
        let details = PaymentDetails {
            reference: Some("TX-1".parse().unwrap()),
            business_date: Some(Day(10)),
            ..PaymentDetails::default()
        };
        let payment = TestNetwork::new(1).sign_detailed_payment("alice", "bob", 1, &details);
        let explain_on = |error: &SubmitError, day| {
            let time_ms = Day(day).get_start_ms();
            explain_inconclusive_result(IdRetention(Some(2)), &payment, Err(error), time_ms)
        };
        let absence = SubmitError::NoEffect {
            reported_outcome: None,
            is_expired: true,
        };
        assert_eq!(explain_on(&absence, 12), None);
        assert!(
            explain_on(&absence, 13)
                .unwrap()
                .contains("more than 2 days ago")
        );
        assert_eq!(explain_on(&SubmitError::IdUsed, 12), None);
        assert!(explain_on(&SubmitError::IdUsed, 13).is_some());
    }
}
