//! `FollowFeed`. The next pages are read and certified while earlier ones are sent, so neither the round trip
//! to the validators nor that to the client leaves the link idle.

use std::{sync::Arc, time::Duration};

use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use prost::Message;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::JoinSet,
};
use tonic::Status;
use vatrena_proto::{GetFeedRequest, GetFeedResponse};

use super::{PageRange, PageReader};

use crate::{
    state::{ApiState, connection::Connection},
    transport::buffers::Charge,
};

/// The pages of one stream that are read but not yet sent. At the head, there is one for each block whose
/// signatures are on their way.
const MAX_PENDING_PAGE_COUNT: usize = 8;
const MAX_PENDING_BYTES: usize = 8 << 20;
/// So several pages are pending while a reader catches up.
const MAX_PAGE_BYTES: u32 = 4 << 20;
/// Replaces [`super::PAGE_TRANSFER_DURATION`]. Several streams share the rate of reads, and a client abandons one
/// whose page takes 2 s. A stream waits for no round trip between pages, so smaller ones are no slower.
const STREAM_TRANSFER_DURATION: Duration = Duration::from_millis(250);

struct PendingPage {
    /// A task, so that a client that does not read holds none of its member's permits. It ends with the stream.
    certification: JoinSet<Result<GetFeedResponse, Status>>,
    range: PageRange,
    _charge: Charge,
    _buffer_permit: OwnedSemaphorePermit,
}

type PageSender = mpsc::Sender<Result<PendingPage, Status>>;

pub(crate) fn open_stream(
    api: Arc<ApiState>,
    connection: Arc<Connection>,
    mut request: GetFeedRequest,
) -> Result<BoxStream<'static, Result<GetFeedResponse, Status>>, Status> {
    request.waits = true;
    if !(1..=MAX_PAGE_BYTES).contains(&request.max_bytes) {
        request.max_bytes = MAX_PAGE_BYTES;
    }
    // At most the epoch in the metadata of the response, by which the client verifies the pages.
    let epoch = api.context.membership.get_value().get_epoch();
    let reader = PageReader::new(&api, &connection.principal, request)?;
    let pages = spawn_reader(reader, connection.clone());
    let responses = stream::try_unfold(
        (api, connection, pages),
        move |(api, connection, mut pages)| async move {
            let Some(mut page) = pages.recv().await.transpose()? else {
                return Ok(None);
            };
            let certification = async {
                let result = page.certification.join_next().await.and_then(Result::ok);
                result.unwrap_or_else(|| Err(Status::unavailable("the node is stopping")))
            };
            let result = (page
                .range
                .certify_or_shorten((&api, &connection.principal), certification))
            .await;
            let result = result.map(|(response, reader)| {
                // The pending pages do not continue a shorter one.
                if let Some(reader) = reader {
                    pages = spawn_reader(reader, connection.clone());
                }
                response
            });
            if api.context.membership.get_value().get_epoch() > epoch {
                return Ok(None);
            }
            // The page may have blocks from after a revocation.
            let mut result = api.check_access(&connection.principal).and(result);
            if let Some(filter) = &api.filter {
                filter.filter_feed(&mut result);
            }
            let mut response = result?;
            response.compress_proofs();
            connection.lease.record_activity();
            Ok(Some((response, (api, connection, pages))))
        },
    );
    Ok(responses.boxed())
}

/// The task ends when the result is dropped.
fn spawn_reader(
    mut reader: PageReader,
    connection: Arc<Connection>,
) -> mpsc::Receiver<Result<PendingPage, Status>> {
    reader.transfer_duration = STREAM_TRANSFER_DURATION;
    let (sender, pages) = mpsc::channel(MAX_PENDING_PAGE_COUNT);
    tokio::spawn(async move {
        tokio::select! {
            () = sender.closed() => {}
            Err(status) = read_pages(reader, &connection, &sender) => drop(sender.send(Err(status)).await),
        }
    });
    pages
}

async fn read_pages(
    mut reader: PageReader,
    connection: &Connection,
    sender: &PageSender,
) -> Result<(), Status> {
    let buffer = Arc::new(Semaphore::new(MAX_PENDING_BYTES));
    while let Ok(slot) = sender.reserve().await {
        let (page, range) = reader.read_page(None).await?;
        let size_bytes = page.entries.iter().map(Message::encoded_len).sum();
        let charge = Charge::new(&connection.buffers, size_bytes);
        let (api, principal) = (reader.api.clone(), reader.principal.clone());
        let certification =
            JoinSet::from_iter([async move { page.certify_entries(&api, &principal).await }]);
        let permit = buffer
            .clone()
            .acquire_many_owned(size_bytes.min(MAX_PENDING_BYTES) as u32);
        slot.send(Ok(PendingPage {
            certification,
            range,
            _charge: charge,
            _buffer_permit: permit.await.expect("the semaphore is never closed"),
        }));
    }
    Ok(())
}
