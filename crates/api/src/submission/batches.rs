//! `SubmitBatches`: a `Submit` stream with many requests and responses per message.

use std::task::Poll;

use futures_util::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use prost::Message;
use tonic::Status;
use vatrena_proto::{SubmitBatchesRequest, SubmitBatchesResponse, SubmitRequest, SubmitResponse};

const MAX_BATCH_REQUESTS: usize = 1_024;
/// A message ends with the response that takes it past this size.
const RESPONSE_BATCH_BYTES: usize = 32 << 10;

pub(crate) fn split_requests(
    batches: impl Stream<Item = Result<SubmitBatchesRequest, Status>> + Send + 'static,
) -> BoxStream<'static, Result<SubmitRequest, Status>> {
    let split_batch = |batch: Result<SubmitBatchesRequest, Status>| match batch?.requests {
        requests if requests.len() > MAX_BATCH_REQUESTS => Err(Status::out_of_range(format!(
            "the message has {} requests, expected at most {MAX_BATCH_REQUESTS}",
            requests.len()
        ))),
        requests => Ok(stream::iter(requests).map(Ok)),
    };
    batches.map(split_batch).try_flatten().boxed()
}

/// Joins the responses that are ready. It never waits for a further one.
pub(crate) fn join_responses(
    responses: impl Stream<Item = Result<SubmitResponse, Status>> + Send + Unpin + 'static,
) -> BoxStream<'static, Result<SubmitBatchesResponse, Status>> {
    let (mut responses, mut failure) = (responses.fuse(), None);
    stream::poll_fn(move |context| {
        let (mut batch, mut size_bytes) = (SubmitBatchesResponse::default(), 0);
        while failure.is_none() && size_bytes < RESPONSE_BATCH_BYTES {
            match responses.poll_next_unpin(context) {
                Poll::Ready(Some(Ok(response))) => {
                    size_bytes += response.encoded_len();
                    batch.responses.push(response);
                }
                Poll::Ready(Some(Err(status))) => failure = Some(status),
                Poll::Pending if batch.responses.is_empty() => return Poll::Pending,
                Poll::Pending | Poll::Ready(None) => break,
            }
        }
        if batch.responses.is_empty() {
            return Poll::Ready(failure.take().map(Err));
        }
        Poll::Ready(Some(Ok(batch)))
    })
    .boxed()
}

#[cfg(test)]
mod tests {
    use tonic::Code;
    use vatrena_proto::submit_response::Event;

    use super::*;

    #[tokio::test]
    async fn a_batch_over_the_limit_fails_after_the_earlier_requests() {
        let create_batch = |request_count| {
            let requests = vec![SubmitRequest::default(); request_count];
            Ok(SubmitBatchesRequest { requests })
        };
        let batches = [0, MAX_BATCH_REQUESTS, MAX_BATCH_REQUESTS + 1].map(create_batch);
        let mut results: Vec<_> = split_requests(stream::iter(batches)).collect().await;
        assert_eq!(results.pop().unwrap().unwrap_err().code(), Code::OutOfRange);
        assert_eq!(results.iter().flatten().count(), MAX_BATCH_REQUESTS);
    }

    #[tokio::test]
    async fn responses_are_joined_up_to_a_size_and_precede_an_error() {
        let create_response = |tag| {
            let event = Event::UnreadableSettlement("x".repeat(RESPONSE_BATCH_BYTES / 3));
            let event = Some(event);
            Ok(SubmitResponse { tag, event })
        };
        let failure = Err(Status::unauthenticated("revoked"));
        let responses = stream::iter((0..5).map(create_response).chain([failure]));
        let list_tags = |batch: SubmitBatchesResponse| -> Vec<_> {
            batch
                .responses
                .iter()
                .map(|response| response.tag)
                .collect()
        };
        let batches = join_responses(responses).map_ok(list_tags);
        let results: Vec<_> = batches.map_err(|status| status.code()).collect().await;
        assert_eq!(
            results,
            [
                Ok(vec![0, 1, 2]),
                Ok(vec![3, 4]),
                Err(Code::Unauthenticated)
            ]
        );
    }
}
