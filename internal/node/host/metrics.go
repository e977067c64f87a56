package host

import (
	"hash/crc32"
	"net/http"
	"os"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/files"
)

// snapshot is a prometheus.Collector of a node's state at one moment. Metrics are
// derived when they are scraped, so they cost the event loop nothing in between.
type snapshot struct {
	status Status
	stages map[node.Stage]stageTotals
	// dataDirectory is measured in Collect, outside the event loop.
	dataDirectory       string
	missingReserveBytes uint64
	backupMarkerPath    string
}

func (h *host) takeSnapshot() snapshot {
	s := snapshot{status: h.getStatus(), stages: make(map[node.Stage]stageTotals, len(h.latencies)), dataDirectory: h.dataDirectory}
	s.backupMarkerPath = h.backupMarkerPath
	if h.missingReserveBytes != nil {
		s.missingReserveBytes = h.missingReserveBytes.Load()
	}
	for stage, record := range h.latencies {
		s.stages[stage] = record.totals
	}
	return s
}

func writeMetrics(writer http.ResponseWriter, request *http.Request, s snapshot) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(s, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(writer, request)
}

// Describe implements prometheus.Collector. A snapshot declares no metrics in advance.
func (snapshot) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (s snapshot) Collect(metrics chan<- prometheus.Metric) {
	sink, network := metricSink(metrics), s.status.Network
	sink.addGauge("ready", "1 if the node has caught up in every collection, and has the links that it needs.", convertCondition(s.status.Ready), nil)
	sink.addGauge("certificate_expiry_timestamp_seconds", "The end of the TLS certificate's validity.", uint64(s.status.CertificateExpiry.Unix()), nil)
	sink.addGauge("config_revision", "The number of the last update that the node has loaded.", s.status.Revision, nil)
	sink.addGauge("build_info", "Always 1. The label is the program's version.", 1, prometheus.Labels{"version": s.status.Version})
	sink.addGauge("newest_format", "The newest format that the program knows.", uint64(s.status.NewestFormat), nil)
	sink.addGauge("connections", "Open links to nodes and clients.", uint64(network.ConnectionCount), nil)
	if freeBytes, err := files.NewDiskDirectory(s.dataDirectory).MeasureFreeBytes(); err == nil {
		sink.addGauge("disk_free_bytes", "The space that the node may still use in the file system of its data directory.", freeBytes, nil)
		sink.addGauge("repair_reserve_missing_bytes", "The disk space that a repair needs, and that the node could not reserve.", s.missingReserveBytes, nil)
	}
	if s.backupMarkerPath != "" {
		var backupSeconds uint64
		if info, err := os.Stat(s.backupMarkerPath); err == nil {
			backupSeconds = uint64(info.ModTime().Unix())
		}
		sink.addGauge("backup_timestamp_seconds", "When the last complete backup of this node began, or 0.", backupSeconds, nil)
	}
	for _, peer := range network.DownPeers {
		sink.addGauge("peer_down", "1 while the link to the peer is down.", 1, prometheus.Labels{"peer": peer})
	}
	for _, report := range s.status.Misbehavior {
		sink.addCounter("misbehavior", "Messages from the peer that no honest one sends.", report.Count, prometheus.Labels{"peer": report.Peer})
	}
	sink.addAnomalies(s.status.ObservedPeers, s.status.Anomalies)
	if channel := s.status.TimingChannel; channel != nil {
		sink.addCounter("timing_channel_bits", "The information that a filter's late releases can have carried.", channel.BitCount, nil)
		sink.addGauge("timing_channel_balance", "The bits that the filter may still spend at once.", channel.BalanceBits, nil)
		sink.addGauge("timing_channel_budget", "The filter's part of the budget, in bits per second.", channel.BudgetBitsPerSecond, nil)
	}
	for _, collection := range s.status.Collections {
		sink.addCollection(collection, s.status.Name)
	}
	for messageType, traffic := range network.Traffic {
		labels := prometheus.Labels{"type": messageType}
		sink.addCounter("sent_messages", "Messages queued for a peer.", traffic.SentMessages, labels)
		sink.addCounter("sent_bytes", "The size of the sent messages.", traffic.SentBytes, labels)
		sink.addCounter("received_messages", "Messages received.", traffic.ReceivedMessages, labels)
		sink.addCounter("received_bytes", "The size of the received messages.", traffic.ReceivedBytes, labels)
		sink.addCounter("dropped_messages", "Messages dropped because a link was down, a queue full or a collection unknown.", traffic.DroppedMessages, labels)
	}
	for stage, totals := range s.stages {
		sink.addStage(stage, totals)
	}
}

type metricSink chan<- prometheus.Metric

func (s metricSink) addCollection(collection node.CollectionStatus, nodeName string) {
	labels := prometheus.Labels{"collection": collection.Name}
	s.addGauge("collection_height", "The last block that the node committed, forwarded or executed.", collection.Height, labels)
	s.addGauge("collection_position", "The position of that block's last transaction.", collection.Position, labels)
	s.addGauge("collection_checkpoint_height", "The height of the stable checkpoint.", collection.CheckpointHeight, labels)
	isWaiting := collection.WaitingFor != "" || collection.PendingWork != ""
	s.addGauge("collection_waiting", "1 if the collection waits for another node or collection.", convertCondition(isWaiting), labels)
	s.addGauge("collection_pending_work", "A checksum of what the oldest unanswered transactions need, which changes when that arrives, or 0.",
		uint64(crc32.ChecksumIEEE([]byte(collection.PendingWork))), labels)
	s.addGauge("collection_clock_skew_seconds", "The distance between block time and the clock, or 0 within the limit.",
		uint64(max(collection.ClockSkewSeconds, -collection.ClockSkewSeconds)), labels)
	if collection.Format != 0 {
		s.addGauge("collection_format", "The format of the node's last block.", uint64(collection.Format), labels)
	}
	for _, member := range collection.MissingFormatApprovals {
		s.addGauge("collection_missing_format_approval", "1 while the node lacks the member's approval of the newest format.", 1,
			prometheus.Labels{"collection": collection.Name, "member": member})
	}
	if collection.Leader != "" {
		s.addGauge("collection_term", "The consensus term, which rises with each leader change.", collection.Term, labels)
		s.addGauge("collection_leader", "1 if this orderer leads the collection.", convertCondition(collection.Leader == nodeName), labels)
	}
}

func (s metricSink) addStage(stage node.Stage, totals stageTotals) {
	buckets, count := make(map[float64]uint64, len(bucketBounds)), uint64(0)
	for index, bucketCount := range totals.bucketCounts {
		if count += bucketCount; index < len(bucketBounds) {
			buckets[bucketBounds[index]] = count
		}
	}
	description := newDescription("stage_duration_seconds", "The time that a batch or block spends in a stage.", prometheus.Labels{"stage": string(stage)})
	s <- prometheus.MustNewConstHistogram(description, count, totals.sumSeconds, buckets)
}

func (s metricSink) addGauge(name, help string, value uint64, labels prometheus.Labels) {
	s <- prometheus.MustNewConstMetric(newDescription(name, help, labels), prometheus.GaugeValue, float64(value))
}

func (s metricSink) addCounter(name, help string, value uint64, labels prometheus.Labels) {
	s <- prometheus.MustNewConstMetric(newDescription(name+"_total", help, labels), prometheus.CounterValue, float64(value))
}

func newDescription(name, help string, labels prometheus.Labels) *prometheus.Desc {
	return prometheus.NewDesc("cordon_"+name, help, nil, labels)
}

func convertCondition(isMet bool) uint64 {
	if isMet {
		return 1
	}
	return 0
}

// addAnomalies gives every peer and kind a series, so that a missing one never means a normal peer.
func (s metricSink) addAnomalies(peers []string, anomalies []node.Anomaly) {
	const help = "1 while a filter finds an inner neighbor's traffic or lateness abnormal."
	for _, peer := range peers {
		for _, kind := range []node.AnomalyKind{node.AnomalyTraffic, node.AnomalyLateness} {
			isAbnormal := slices.ContainsFunc(anomalies, func(a node.Anomaly) bool { return a.Peer == peer && a.Kind == kind })
			s.addGauge("peer_abnormal", help, convertCondition(isAbnormal), prometheus.Labels{"peer": peer, "kind": string(kind)})
		}
	}
}
