package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// abortWait is how long a sink that is ending waits for the brokers to abort its transaction.
const abortWait = 3 * time.Second

// leastLimit is too short for a transaction to commit in.
const leastLimit = 100 * time.Millisecond

// idleLimit keeps a quiet producer's connections, since new ones need a new proof. The brokers keep them for twice as long.
const idleLimit = 5 * time.Minute

var errSlow = errors.New("a transaction has taken too long")

// producer is a Kafka client that has fenced all earlier ones of its transactional ID.
type producer struct {
	client *kgo.Client
	id     string
	// partitions is how many the topic had at the start. The client is slow to learn of more.
	partitions int
	limit      time.Duration
	dealing    atomic.Pointer[dealing]
	dials      atomic.Int64
	proof      atomic.Pointer[proof]
}

// dealing lasts until the client has put each of a transaction's records in its partition's buffer.
type dealing struct {
	left atomic.Int64
	done <-chan struct{}
	end  func()
	// fail ends the transaction.
	fail func(error)
}

// newProducer gives a transaction three times the patience, or less if the brokers allow none so long. They do not tell their limit.
func newProducer(ctx context.Context, to *topic, id string, patience time.Duration) (*producer, error) {
	for limit := 3 * patience; ; limit /= 2 {
		p, err := newProducerWithin(ctx, to, id, patience, limit)
		if !errors.Is(err, kerr.InvalidTransactionTimeout) || limit < leastLimit {
			return p, err
		}
	}
}

func newProducerWithin(ctx context.Context, to *topic, id string, patience, limit time.Duration) (_ *producer, err error) {
	p := &producer{id: id, limit: limit}
	p.client, err = to.newClient(
		kgo.TransactionalID(id), kgo.TransactionTimeout(2*p.limit), kgo.RequestTimeoutOverhead(patience), kgo.WithHooks(p),
		p.dialer(to), kgo.ConnIdleTimeout(idleLimit),
		kgo.DefaultProduceTopic(to.name), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ManualFlushing(),
		// A portion has its own bound. The client would fail a record that passed one of these, and go on with the next.
		kgo.MaxBufferedRecords(math.MaxInt32), kgo.ProducerBatchMaxBytes(MostBytes+1<<20),
	)
	if err != nil {
		return nil, err
	}
	all, err := to.describeAll(ctx, p.client)
	if p.partitions = len(all); err == nil {
		if _, _, err = p.client.ProducerID(ctx); err == nil {
			return p, nil
		}
		err = cannotTransact(id, err)
	}
	p.client.Close()
	return nil, err
}

// cannotTransact says what the brokers lack for a transactional ID.
func cannotTransact(id string, err error) error {
	var advice string
	switch {
	case errors.Is(err, kerr.CoordinatorNotAvailable):
		advice = " Kafka cannot make or reach its topic __transaction_state: that needs as many brokers as transaction.state.log.replication.factor, which is 3 unless it is set"
	case errors.Is(err, kerr.InvalidTransactionTimeout):
		advice = " Raise transaction.max.timeout.ms"
	}
	return fmt.Errorf("the transactional ID %q: %w%s", id, err, advice)
}

// transact commits the records, which are to follow the trail. After an error the producer must be closed.
func (p *producer) transact(life context.Context, records []kgo.Record, last trail) (err error) {
	ctx, cancel := context.WithTimeoutCause(life, p.limit, errSlow)
	defer cancel()
	number, epoch, err := p.client.ProducerID(ctx)
	if err != nil {
		return err
	}
	defer func() {
		// After any other error the next producer aborts it.
		if err != nil && (life.Err() != nil || isAny(err, final)) {
			p.abort(life, number, epoch)
		}
	}()
	if err := p.client.BeginTransaction(); err != nil {
		return err
	}
	if err := p.produce(ctx, records); errors.Is(err, kerr.OutOfOrderSequenceNumber) {
		return fmt.Errorf("%w: %w", errLost, err)
	} else if err != nil {
		return err
	}
	// Only this shows a loss under a leader that has been replaced and has come back since the proof.
	firsts := map[int32]int64{}
	for _, r := range slices.Backward(records) {
		firsts[r.Partition] = r.Offset
	}
	if err := last.checkEnds(firsts); err != nil {
		return err
	}
	if err := p.client.EndTransaction(ctx, kgo.TryCommit); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// abort ends the open transaction, which holds up the topic's readers. A new epoch then fences the records that are still on their way.
// The brokers would end a successor's transaction for that, so it is not asked for once they have said that there is one.
func (p *producer) abort(ctx context.Context, number int64, epoch int16) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortWait)
	defer cancel()
	soon, cancel := context.WithTimeout(ctx, abortWait/2)
	defer cancel()
	end := kmsg.NewPtrEndTxnRequest()
	end.TransactionalID, end.ProducerID, end.ProducerEpoch = p.id, number, epoch
	if answer, err := end.RequestWith(soon, p.client); err == nil && isAny(kerr.ErrorForCode(answer.ErrorCode), fenced) {
		return
	}
	request := kmsg.NewPtrInitProducerIDRequest()
	request.TransactionalID, request.TransactionTimeoutMillis = &p.id, int32(2*p.limit.Milliseconds())
	request.ProducerID, request.ProducerEpoch = number, epoch
	_, _ = request.RequestWith(ctx, p.client) // Otherwise it times out.
}

// produce returns once every record has been acknowledged, or one has failed.
func (p *producer) produce(ctx context.Context, records []kgo.Record) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	dealt, end := context.WithCancel(ctx)
	defer end()
	d := &dealing{done: dealt.Done(), end: end, fail: fail}
	d.left.Store(int64(len(records)))
	p.dealing.Store(d)
	answered := func(_ *kgo.Record, err error) {
		if err != nil {
			fail(err)
		}
	}
	// A record's own context could fail it alone.
	lasting := context.WithoutCancel(ctx)
	for i := range records {
		p.client.Produce(lasting, &records[i], answered)
	}
	err := p.client.Flush(ctx)
	return cmp.Or(context.Cause(ctx), err)
}

func (p *producer) OnProduceRecordPartitioned(*kgo.Record, int32) {
	if d := p.dealing.Load(); d.left.Add(-1) == 0 {
		d.end()
	}
}

// OnBrokerE2E ends the transaction of a request that has lost its connection, with the cause.
func (p *producer) OnBrokerE2E(_ kgo.BrokerMetadata, key int16, outcome kgo.BrokerE2E) {
	if key == kmsg.Produce.Int16() && outcome.Err() != nil {
		p.dealing.Load().fail(outcome.Err())
	}
}

// OnBrokerRead holds an answer back until all the records have been dealt. The client may send the first before that.
// At a refusal it fails only what its buffer has, and later changes would get past the one that was refused.
func (p *producer) OnBrokerRead(_ kgo.BrokerMetadata, key int16, _ int, _, _ time.Duration, _ error) {
	if key == kmsg.Produce.Int16() {
		<-p.dealing.Load().done
	}
}
