package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	maxS3Attempts        = 6
	s3AttemptTimeout     = 5 * time.Minute
	maxIdleS3Connections = 100
)

// S3Config is the whole configuration of a bucket's client. The SDK's package config, which would search
// for credentials in files and at metadata addresses, is not linked.
type S3Config struct {
	// Endpoint is the URL of the server. It is empty for Amazon S3.
	Endpoint                                           string
	Region, AccessKeyID, SecretAccessKey, SessionToken string
}

type s3Store struct {
	client         *s3.Client
	bucket, prefix string
}

func openS3(path string, config S3Config) (Store, error) {
	bucket, prefix, _ := strings.Cut(strings.TrimRight(path, "/")+"/", "/")
	if bucket == "" {
		return nil, fmt.Errorf("the store s3://%s names no bucket: expected s3://BUCKET/PREFIX", path)
	}
	if config.AccessKeyID == "" || config.SecretAccessKey == "" {
		return nil, errors.New("an S3 store needs the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	options := s3.Options{
		Region: cmp.Or(config.Region, "us-east-1"),
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: config.AccessKeyID, SecretAccessKey: config.SecretAccessKey, SessionToken: config.SessionToken}, nil
		}),
		Retryer: retry.NewStandard(func(o *retry.StandardOptions) { o.MaxAttempts, o.RateLimiter = maxS3Attempts, ratelimit.None }),
		HTTPClient: awshttp.NewBuildableClient().WithTimeout(s3AttemptTimeout).WithTransportOptions(func(transport *http.Transport) {
			transport.MaxIdleConnsPerHost = maxIdleS3Connections
		}),
		// Many compatible servers do not implement the optional checksums.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}
	if config.Endpoint != "" {
		if parsed, err := url.Parse(config.Endpoint); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("the S3 endpoint is %q: expected https://HOST[:PORT] or http://HOST[:PORT]", config.Endpoint)
		}
		options.BaseEndpoint, options.UsePathStyle = &config.Endpoint, true
	}
	return &s3Store{client: s3.New(options), bucket: bucket, prefix: prefix}, nil
}

func getHTTPStatus(err error) int {
	if failure, found := errors.AsType[*awshttp.ResponseError](err); found {
		return failure.HTTPStatusCode()
	}
	return 0
}

// isNoSuchKey is false for the 404 of a proxy, which is no evidence that an object is absent.
func isNoSuchKey(err error) bool {
	var failure interface{ ErrorCode() string }
	return errors.As(err, &failure) && failure.ErrorCode() == "NoSuchKey"
}

func (s *s3Store) describeError(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("s3://%s/%s%s: %w", s.bucket, s.prefix, name, err)
}

func (s *s3Store) Put(ctx context.Context, name string, data []byte) error {
	checksum := md5.Sum(data) // A bucket with Object Lock refuses an object without it.
	_, err := s.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &s.bucket, Key: new(s.prefix + name), Body: bytes.NewReader(data), ContentMD5: new(base64.StdEncoding.EncodeToString(checksum[:])),
	})
	return s.describeError(name, err)
}

func (s *s3Store) Get(ctx context.Context, name string) ([]byte, error) {
	data, err := s.readObject(ctx, name, nil)
	return data, s.describeError(name, err)
}

func (s *s3Store) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := s.readObject(ctx, name, new(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)))
	return data, s.describeError(name, err)
}

// readObject repeats a request whose body is interrupted. The SDK repeats those that fail earlier.
func (s *s3Store) readObject(ctx context.Context, name string, byteRange *string) ([]byte, error) {
	for attempt := 1; ; attempt++ {
		output, err := s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: new(s.prefix + name), Range: byteRange})
		switch {
		case isNoSuchKey(err):
			return nil, fs.ErrNotExist
		case getHTTPStatus(err) == http.StatusRequestedRangeNotSatisfiable:
			return nil, nil
		case err != nil:
			return nil, err
		}
		buffer := bytes.NewBuffer(make([]byte, 0, max(aws.ToInt64(output.ContentLength), 0)+bytes.MinRead))
		_, err = buffer.ReadFrom(output.Body)
		output.Body.Close()
		if err == nil || attempt == maxS3Attempts {
			return buffer.Bytes(), err
		}
	}
}

func (s *s3Store) List(ctx context.Context, directory string) (objects []Object, err error) {
	input := &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: new(s.prefix + directory + "/"), Delimiter: new("/")}
	for isTruncated := true; isTruncated; {
		page, err := s.readPage(ctx, input)
		if err != nil {
			return nil, s.describeError(directory, err)
		}
		isTruncated, input.ContinuationToken = *page.IsTruncated, page.NextContinuationToken
		for _, listed := range page.Contents {
			name := strings.TrimPrefix(aws.ToString(listed.Key), s.prefix)
			objects = append(objects, Object{Name: name, Size: aws.ToInt64(listed.Size), ModifiedAt: aws.ToTime(listed.LastModified)})
		}
	}
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) }) // Directory buckets list in any order.
	return slices.CompactFunc(objects, func(a, b Object) bool { return a.Name == b.Name }), nil
}

// readPage repeats a request whose successful response is not a whole listing. The SDK repeats those that fail earlier.
func (s *s3Store) readPage(ctx context.Context, input *s3.ListObjectsV2Input) (*s3.ListObjectsV2Output, error) {
	for attempt := 1; ; attempt++ {
		page, err := s.client.ListObjectsV2(ctx, input)
		switch {
		case err != nil && getHTTPStatus(err) != http.StatusOK:
			return nil, err
		case err != nil:
		// The SDK decodes any other document, and an empty body, as a last page without objects.
		case page.IsTruncated == nil || *page.IsTruncated && aws.ToString(page.NextContinuationToken) == "":
			err = errors.New("the response is not an S3 listing: it lacks IsTruncated or NextContinuationToken")
		default:
			return page, nil
		}
		if attempt == maxS3Attempts {
			return nil, err
		}
	}
}

func (s *s3Store) Lock(string, bool) (func(), error) { return nil, errors.ErrUnsupported }

func (s *s3Store) Delete(ctx context.Context, name string) error {
	_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.bucket, Key: new(s.prefix + name)})
	if isNoSuchKey(err) {
		return nil
	}
	return s.describeError(name, err)
}
