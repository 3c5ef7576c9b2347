//! Descriptors, the objects that they name, and waiting for the readiness of those.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    time::Duration,
};

use libc::{EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT, epoll_event, pollfd};
use rustix::io::Errno;

use crate::{
    Kernel, ProcessId,
    files::OpenFile,
    scheduler::{Continuation, Outcome, ThreadId},
    tcp::Socket,
    trap::Call,
};

/// Lower numbers are real descriptors.
const FIRST_DESCRIPTOR: i32 = 100;

pub(crate) type ObjectId = u64;

pub(crate) enum Kind {
    Epoll(Epoll),
    /// An `eventfd`.
    Counter(u64),
    Socket(Box<Socket>),
    File(Box<OpenFile>),
}

/// Every registration is edge-triggered.
#[derive(Default)]
pub(crate) struct Epoll {
    interests: BTreeMap<ObjectId, epoll_event>,
    /// The objects whose readiness has changed since it was last reported.
    changed_objects: BTreeSet<ObjectId>,
}

struct Object {
    kind: Kind,
    descriptor_count: usize,
    epolls: Vec<ObjectId>,
    pollers: Vec<ThreadId>,
}

/// All processes share the numbers, and none is used twice.
#[derive(Default)]
pub(crate) struct Descriptors {
    open: BTreeMap<i32, (ProcessId, ObjectId)>,
    objects: BTreeMap<ObjectId, Object>,
    descriptor_count: i32,
    last_object: ObjectId,
}

impl Descriptors {
    pub fn create_object(&mut self, kind: Kind) -> ObjectId {
        let object = Object {
            kind,
            descriptor_count: 0,
            epolls: Vec::new(),
            pollers: Vec::new(),
        };
        self.last_object += 1;
        self.objects.insert(self.last_object, object);
        self.last_object
    }

    pub fn find_object(&self, descriptor: i32) -> io::Result<ObjectId> {
        Ok(self.open.get(&descriptor).ok_or(Errno::BADF)?.1)
    }

    pub fn find_kind(&mut self, descriptor: i32) -> io::Result<&mut Kind> {
        self.get_kind(self.find_object(descriptor)?)
    }

    pub fn get_kind(&mut self, object: ObjectId) -> io::Result<&mut Kind> {
        Ok(&mut self.get_object(object)?.kind)
    }

    fn get_object(&mut self, object: ObjectId) -> io::Result<&mut Object> {
        Ok(self.objects.get_mut(&object).ok_or(Errno::BADF)?)
    }

    fn get_epoll(&mut self, object: ObjectId) -> io::Result<&mut Epoll> {
        match self.get_kind(object)? {
            Kind::Epoll(epoll) => Ok(epoll),
            _ => Err(Errno::INVAL.into()),
        }
    }

    /// `poll` and `epoll` give the events the same numbers.
    fn get_readiness(&self, object: ObjectId, interest: i32) -> i32 {
        let events = match self.objects.get(&object).map(|object| &object.kind) {
            Some(Kind::Epoll(epoll)) => self.iter_events(epoll).next().map_or(0, |_| EPOLLIN),
            Some(Kind::Counter(0)) => EPOLLOUT,
            Some(Kind::Counter(_) | Kind::File(_)) => EPOLLIN | EPOLLOUT,
            Some(Kind::Socket(socket)) => socket.get_readiness(),
            None => 0,
        };
        events & (interest | EPOLLERR | EPOLLHUP)
    }

    fn iter_events(&self, epoll: &Epoll) -> impl Iterator<Item = (ObjectId, epoll_event)> {
        epoll.changed_objects.iter().filter_map(|&object| {
            let interest = *epoll.interests.get(&object)?;
            let events = self.get_readiness(object, interest.events as i32) as u32;
            (events != 0).then_some((object, epoll_event { events, ..interest }))
        })
    }

    /// Performs an `epoll_wait` without waiting.
    fn report_events(&mut self, call: Call) -> io::Result<usize> {
        let object = self.find_object(call.get_integer(0))?;
        let Kind::Epoll(epoll) = &self.objects[&object].kind else {
            return Err(Errno::INVAL.into());
        };
        let (mut events, mut event_count) = (self.iter_events(epoll), 0);
        for (_, event) in events.by_ref().take(call.get_integer(2) as usize) {
            call.get_address(1)
                .get_element::<epoll_event>(event_count)
                .write_value(event);
            event_count += 1;
        }
        let unreported_objects = events.map(|(object, _)| object).collect();
        self.get_epoll(object)?.changed_objects = unreported_objects;
        Ok(event_count)
    }

    fn add_poller(&mut self, descriptor: i32, thread: ThreadId) -> io::Result<()> {
        let pollers = &mut self.get_object(self.find_object(descriptor)?)?.pollers;
        if !pollers.contains(&thread) {
            pollers.push(thread);
        }
        Ok(())
    }
}

impl Kernel {
    pub(crate) fn open_object(&mut self, kind: Kind) -> u64 {
        let object = self.descriptors.create_object(kind);
        self.open_descriptor(object).expect("the object exists")
    }

    pub(crate) fn open_descriptor(&mut self, object: ObjectId) -> io::Result<u64> {
        let descriptors = &mut self.descriptors;
        descriptors.get_object(object)?.descriptor_count += 1;
        let descriptor = FIRST_DESCRIPTOR + descriptors.descriptor_count;
        descriptors.descriptor_count += 1;
        descriptors
            .open
            .insert(descriptor, (self.scheduler.current_process, object));
        Ok(descriptor as u64)
    }

    pub(crate) fn close_descriptor(&mut self, descriptor: i32) -> io::Result<u64> {
        let (_, id) = self
            .descriptors
            .open
            .remove(&descriptor)
            .ok_or(Errno::BADF)?;
        let object = self.descriptors.get_object(id)?;
        object.descriptor_count -= 1;
        if object.descriptor_count == 0 {
            self.close_object(id);
        }
        Ok(0)
    }

    pub(crate) fn close_object(&mut self, object: ObjectId) {
        self.close_socket(object);
        self.descriptors.objects.remove(&object);
    }

    pub(crate) fn close_process_descriptors(&mut self, process: ProcessId) {
        let owned = self
            .descriptors
            .open
            .iter()
            .filter(|(_, (owner, _))| *owner == process);
        for descriptor in Vec::from_iter(owned.map(|(&descriptor, _)| descriptor)) {
            self.close_descriptor(descriptor)
                .expect("the descriptor is open");
        }
    }

    /// Every socket is nonblocking, whatever its flags.
    pub(crate) fn control_descriptor(&mut self, call: Call) -> io::Result<u64> {
        let object = self.descriptors.find_object(call.get_integer(0))?;
        match call.get_integer(1) {
            libc::F_DUPFD | libc::F_DUPFD_CLOEXEC => self.open_descriptor(object),
            libc::F_GETFD | libc::F_SETFD | libc::F_GETFL | libc::F_SETFL => Ok(0),
            command => panic!("fcntl command {command} is not simulated"),
        }
    }

    pub(crate) fn control_epoll(&mut self, call: Call) -> io::Result<u64> {
        let descriptors = &mut self.descriptors;
        let epoll = descriptors.find_object(call.get_integer(0))?;
        let object = descriptors.find_object(call.get_integer(2))?;
        descriptors
            .get_object(object)?
            .epolls
            .retain(|&other| other != epoll);
        let interests = &mut descriptors.get_epoll(epoll)?.interests;
        if call.get_integer(1) == libc::EPOLL_CTL_DEL {
            interests.remove(&object);
        } else {
            interests.insert(object, call.get_address(3).read_value());
            descriptors.get_object(object)?.epolls.push(epoll);
            self.notify_pollers(object);
        }
        Ok(0)
    }

    /// Reports that `id` may have become ready.
    pub(crate) fn notify_pollers(&mut self, id: ObjectId) {
        let Ok(object) = self.descriptors.get_object(id) else {
            return;
        };
        let epolls = object.epolls.clone();
        for poller in std::mem::take(&mut object.pollers) {
            self.wake_poller(poller);
        }
        for epoll_id in epolls {
            if let Ok(epoll) = self.descriptors.get_epoll(epoll_id) {
                epoll.changed_objects.insert(id);
                self.notify_pollers(epoll_id);
            }
        }
    }

    pub(crate) fn poll_readiness(
        &mut self,
        call: Call,
        deadline: Option<Duration>,
    ) -> io::Result<Outcome> {
        let (descriptors, thread) = (&mut self.descriptors, self.scheduler.current_thread);
        let mut ready_count = 0;
        if matches!(call.number, libc::SYS_poll | libc::SYS_ppoll) {
            for index in 0..call.get_integer(1) as usize {
                let address = call.get_address(0).get_element::<pollfd>(index);
                let entry: pollfd = address.read_value();
                let object = descriptors.find_object(entry.fd)?;
                let revents = descriptors.get_readiness(object, entry.events.into()) as i16;
                address.write_value(pollfd { revents, ..entry });
                ready_count += usize::from(revents != 0);
                descriptors.add_poller(entry.fd, thread)?;
            }
        } else {
            ready_count = descriptors.report_events(call)?;
            descriptors.add_poller(call.get_integer(0), thread)?;
        }
        if ready_count > 0 || deadline.is_some_and(|deadline| deadline <= self.now) {
            return Ok(Outcome::Return(ready_count as u64));
        }
        Ok(Outcome::Suspend(
            Continuation::Poll(call, deadline),
            deadline,
        ))
    }

    pub(crate) fn read_counter(&mut self, call: Call) -> io::Result<u64> {
        match self.descriptors.find_kind(call.get_integer(0))? {
            Kind::Counter(count) if *count > 0 => {
                call.get_address(1).write_value(std::mem::take(count))
            }
            _ => return Err(Errno::AGAIN.into()),
        }
        Ok(size_of::<u64>() as u64)
    }

    pub(crate) fn increase_counter(&mut self, call: Call) -> io::Result<u64> {
        let object = self.descriptors.find_object(call.get_integer(0))?;
        if let Kind::Counter(count) = self.descriptors.get_kind(object)? {
            *count += call.get_address(1).read_value::<u64>();
        }
        self.notify_pollers(object);
        Ok(size_of::<u64>() as u64)
    }
}
