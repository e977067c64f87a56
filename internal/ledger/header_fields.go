package ledger

import "pinegate.example/cordon/internal/wire"

// DecodeHeaderFields replaces fields with those of encoded that exist in the header's format. The result aliases encoded.
func DecodeHeaderFields(fields *wire.Header, encoded []byte) error {
	*fields = wire.Header{}
	err := fields.UnmarshalVTUnsafe(encoded)
	if err == nil && getHeaderRules(fields).HasSingleHeaderMessage {
		return nil
	}
	if releasedErr := decodeReleasedHeader(fields, encoded); releasedErr != nil || !getHeaderRules(fields).HasSingleHeaderMessage {
		return releasedErr
	}
	return err
}

func getHeaderRules(fields *wire.Header) *Rules { return DecodeFormat(fields.FormatVersion).GetRules() }

// decodeReleasedHeader makes the same passes over encoded as the releases before format 5, so that it accepts the same malformed input.
func decodeReleasedHeader(fields *wire.Header, encoded []byte) error {
	var format1 wire.Format1Header
	var format3 wire.Format3Header
	var format4 wire.Format4Header
	err := format1.UnmarshalVTUnsafe(encoded)
	rules := DecodeFormat(format1.FormatVersion).GetRules()
	if err == nil && rules.HasHeaderExtension {
		err = format3.UnmarshalVTUnsafe(encoded)
	}
	if err == nil && rules.HasVersionHolds {
		err = format4.UnmarshalVTUnsafe(encoded)
	}
	*fields = wire.Header{
		Collection:            format1.Collection,
		Term:                  format1.Term,
		Height:                format1.Height,
		ParentHash:            format1.ParentHash,
		TimestampNs:           format1.TimestampNs,
		FirstPosition:         format1.FirstPosition,
		Sections:              format1.Sections,
		DependencyHeights:     format1.DependencyHeights,
		DependencyPositions:   format1.DependencyPositions,
		LogBytes:              format1.LogBytes,
		SignedChange:          format1.SignedChange,
		AddedDependencies:     format1.AddedDependencies,
		KeyEpoch:              format1.KeyEpoch,
		SeatVersions:          format1.SeatVersions,
		FormatVersion:         format1.FormatVersion,
		ClockEra:              format1.ClockEra,
		LogTimeOffsetNs:       format1.LogTimeOffsetNs,
		PeriodMs:              format1.PeriodMs,
		TimestampLeadMs:       format1.TimestampLeadMs,
		FormatStartLogSeconds: format3.FormatStartLogSeconds,
		IsTimedCheckpoint:     format3.IsTimedCheckpoint,
		PinnedBytes:           format3.PinnedBytes,
		CheckpointDueNs:       format3.CheckpointDueNs,
		Membership:            format3.Membership,
		EncodedSeats:          format3.EncodedSeats,
		VectorDelta:           format3.VectorDelta,
		Restarts:              format3.Restarts,
		VersionRetention:      format3.VersionRetention,
		LogTimeDebtNs:         format4.LogTimeDebtNs,
		VersionHoldCount:      format4.VersionHoldCount,
	}
	return err
}
